/* Telephone billing: drops resent call records, prices the rest and invoices each account. */
#include <inttypes.h>
#include <omp.h>
#include <stdio.h>

#include "billing.h"
#include "rng.h"

/* Peak bytes for each call, with its share of the other tables. */
enum { BYTES_PER_CALL = 102, CALLS_PER_SUBSCRIBER = 48, LINE_RENTAL_CENTS = 999 };

static uint64_t price(const Call *call, const Subscriber *s, const Tariff *tariff) {
    uint64_t seconds = (call->seconds + s->increment - 1) / s->increment * s->increment;
    uint64_t charge = seconds * tariff->per_minute / 60;
    uint32_t hour = call->start / 3600 % 24, weekday = call->start / 86400 % 7;
    bool peak = weekday < 5 && hour >= 8 && hour < 19;
    return peak ? charge : charge * s->off_peak_percent / 100;
}

/* Adds each call's charge to its subscriber, and returns a digest of the revenue by zone. */
static uint64_t rate_calls(const Call *calls, size_t count, Subscriber *subscribers,
                           const Tariff *tariffs) {
    uint64_t by_zone[ZONES] = {0}, digest = 0;
    size_t unknown = 0;
#pragma omp parallel for schedule(dynamic, 16384) reduction(+ : unknown, by_zone[:ZONES])
    for (size_t i = 0; i < count; i++) {
        const Call *call = &calls[i];
        if (call->duplicate) continue;
        Subscriber *s;
        HASH_FIND(hh, subscribers, &call->caller, sizeof call->caller, s);
        if (!s) {
            unknown++;
            continue;
        }
        const Tariff *tariff = longest_prefix(tariffs, call->dialled);
        uint64_t charge = price(call, s, tariff);
        by_zone[tariff->zone] += charge;
#pragma omp atomic
        s->usage += charge;
    }
    for (size_t zone = 0; zone < ZONES; zone++) digest += hash2(zone, by_zone[zone]);
    printf("unknown_callers %zu\n", unknown);
    return digest;
}

static uint64_t invoice(const Subscriber *subscribers, size_t accounts) {
    uint64_t *cents = xcalloc(accounts, sizeof *cents);
    for (const Subscriber *s = subscribers; s; s = s->hh.next) {
        uint64_t excess = s->usage > s->allowance ? s->usage - s->allowance : 0;
        cents[s->account] += LINE_RENTAL_CENTS + (excess + 500) / 1000;
    }
    uint64_t invoices = 0, total = 0, digest = 0;
    for (size_t account = 0; account < accounts; account++) {
        uint64_t due = cents[account];
        if (!due) continue;
        if (due > 100000) due -= (due - 100000) / 10; /* volume discount */
        invoices++;
        total += due;
        digest += hash2(account, due);
    }
    printf("invoices %" PRIu64 " cents %" PRIu64 "\n", invoices, total);
    free(cents);
    return digest;
}

int main(int argc, char **argv) {
    Job job = job_start(argc, argv);
    omp_set_num_threads(job.threads);
    size_t count = job.bytes / BYTES_PER_CALL;
    size_t lines = count / CALLS_PER_SUBSCRIBER, accounts = lines / 2;

    Call *calls = generate_calls(job.seed, count, lines);
    phase_done("generate");
    Subscriber *subscribers = generate_subscribers(job.seed, lines, accounts);
    Tariff *tariffs = generate_tariffs(job.seed, 20000);
    phase_done("reference");
    printf("calls %zu duplicates %zu\n", count, flag_duplicates(calls, count));
    phase_done("dedup");
    uint64_t zones = rate_calls(calls, count, subscribers, tariffs);
    phase_done("rate");
    uint64_t invoices = invoice(subscribers, accounts);
    phase_done("invoice");

    printf("digest %016" PRIx64 "\n", hash2(zones, invoices));
    free_tariffs(tariffs);
    free_subscribers(subscribers);
    free(calls);
    return 0;
}
