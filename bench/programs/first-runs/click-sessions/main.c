/* Web analytics: sessions, the purchase funnel and campaign attribution for a week of clicks. */
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>

#include "clicks.h"
#include "rng.h"

enum { LOOKBACK_SECONDS = 3 * 86400, CLICKS_PER_VISITOR = 24 };

static uint64_t report_funnel(const Session *sessions, size_t count) {
    uint64_t(*by_page)[STEPS] = xcalloc(PAGES, sizeof *by_page);
    uint64_t total[STEPS] = {0}, digest = 0;
    for (const Session *s = sessions; s < sessions + count; s++) {
        for (int step = 0; step <= s->furthest_step; step++) by_page[s->landing_page][step]++;
        digest += hash2(hash2(s->visitor, s->clicks), s->end - s->start);
    }
    for (size_t page = 0; page < PAGES; page++) {
        for (int step = 0; step < STEPS; step++) {
            total[step] += by_page[page][step];
            digest += hash2(page * STEPS + step, by_page[page][step]);
        }
    }
    printf("sessions %" PRIu64 " cart %" PRIu64 " checkout %" PRIu64 " purchase %" PRIu64 "\n",
           total[VIEW], total[CART], total[CHECKOUT], total[PURCHASE]);
    free(by_page);
    return digest;
}

/* Credits each sale to the visitor's latest campaign within the look-back window. */
static uint64_t report_attribution(const Session *sessions, size_t count) {
    uint64_t cents[CAMPAIGNS] = {0}, digest = 0;
    const Session *touch = NULL;
    for (const Session *s = sessions; s < sessions + count; s++) {
        if (s->campaign) touch = s;
        if (touch && (touch->visitor != s->visitor || s->start - touch->start > LOOKBACK_SECONDS))
            touch = NULL;
        cents[touch ? touch->campaign : 0] += s->cents;
    }
    size_t best = 1;
    for (size_t c = 0; c < CAMPAIGNS; c++) {
        if (c && cents[c] > cents[best]) best = c;
        digest += hash2(c, cents[c]);
    }
    printf("best_campaign %zu cents %" PRIu64 "\n", best, cents[best]);
    return digest;
}

int main(int argc, char **argv) {
    Job job = job_start(argc, argv);
    size_t count = job.bytes / (2 * sizeof(Click)); /* the sort holds two copies */
    size_t visitors = count / CLICKS_PER_VISITOR, session_count;

    Click *clicks = generate_clicks(&job, count, visitors);
    phase_done("generate");
    clicks = sort_clicks(clicks, count, visitors, job.threads);
    phase_done("sort");
    Session *sessions = cut_sessions(clicks, count, job.threads, &session_count);
    free(clicks);
    phase_done("sessions");
    uint64_t funnel = report_funnel(sessions, session_count);
    phase_done("funnel");
    uint64_t attribution = report_attribution(sessions, session_count);
    phase_done("attribution");

    printf("digest %016" PRIx64 "\n", hash2(funnel, attribution));
    free(sessions);
    return 0;
}
