#include "clicks.h"
#include "rng.h"

enum { BLOCK = 4096 };

typedef struct {
    Click *clicks;
    size_t count, visitors;
    uint64_t seed;
} Log;

/* Writes the clicks of one visit, stopping at `end`, and returns the next free row. */
static Click *write_visit(Rng *rng, size_t visitors, Click *out, const Click *end) {
    Click click = {0};
    click.visitor = rng_below(rng, 4) ? rng_below(rng, visitors) : rng_skewed(rng, visitors);
    click.time = rng_below(rng, WEEK_SECONDS);
    click.campaign = rng_below(rng, 3) ? 0 : rng_skewed(rng, CAMPAIGNS);
    click.device = rng_below(rng, 3);
    for (size_t left = 1 + rng_below(rng, 12); left && out < end; left--) {
        click.page = rng_skewed(rng, PAGES);
        click.load_ms = 40 + rng_below(rng, 900);
        click.cents = click.step == PURCHASE ? 500 + rng_below(rng, 20000) : 0;
        *out++ = click;
        click.time += 1 + rng_below(rng, 240);
        click.step = click.step == PURCHASE ? VIEW : click.step + (rng_below(rng, 6) == 0);
    }
    return out;
}

static void fill(void *context, size_t part, size_t parts) {
    const Log *log = context;
    for (size_t first = part * BLOCK; first < log->count; first += parts * BLOCK) {
        Rng rng = rng_for(log->seed, 1, first);
        Click *out = log->clicks + first;
        const Click *end = log->clicks + (first + BLOCK < log->count ? first + BLOCK : log->count);
        while (out < end) out = write_visit(&rng, log->visitors, out, end);
    }
}

Click *generate_clicks(const Job *job, size_t count, size_t visitors) {
    Log log = {xcalloc(count, sizeof(Click)), count, visitors, job->seed};
    run_parallel(fill, &log, job->threads);
    return log.clicks;
}
