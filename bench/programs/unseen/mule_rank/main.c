// Money-mule screening: spreads risk from reported accounts along transfers
// (personalised PageRank weighted by amount, in fixed point).
#include <inttypes.h>
#include <omp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { ROUNDS = 12, TOP = 8, TRANSFERS_PER_ACCOUNT = 14, BRANCH = 20000 };
#define SEED_RISK (1ULL << 28)

typedef struct { uint32_t from, to, cents; } Transfer;
typedef struct { uint32_t from, share; } Inflow;  // share of the payer's outflow, out of 2^16

static uint64_t mix(uint64_t z) {
    z = (z ^ (z >> 30)) * 0xbf58476d1ce4e5b9ULL;
    z = (z ^ (z >> 27)) * 0x94d049bb133111ebULL;
    return z ^ (z >> 31);
}

static void *xcalloc(size_t n, size_t size) {
    void *p = calloc(n, size);
    if (!p) { perror("calloc"); exit(1); }
    return p;
}

static void phase(const char *name, double *since) {
    double now = omp_get_wtime();
    fprintf(stderr, "phase %s %.3f\n", name, now - *since);
    *since = now;
}

static Transfer make_transfer(uint64_t seed, size_t i, size_t accounts) {
    uint64_t a = mix(mix(seed) + i), b = mix(a + 1), c = mix(a + 2);
    Transfer t = {.from = a % accounts, .cents = 100 + (c >> 32) % (1000u << c % 11)};
    if (b % 10 < 6) t.to = (t.from + 1 + (b >> 8) % BRANCH) % accounts;  // a neighbour
    else t.to = mix(seed + (b >> 8) % ((accounts >> (c >> 8) % 12) + 1)) % accounts;  // a popular payee
    return t;
}

int main(int argc, char **argv) {
    size_t mb = 256;
    int threads = 1;
    uint64_t seed = 1;
    for (int i = 1; i + 1 < argc; i += 2) {
        if (!strcmp(argv[i], "--mb")) mb = strtoull(argv[i + 1], NULL, 10);
        else if (!strcmp(argv[i], "--threads")) threads = atoi(argv[i + 1]);
        else if (!strcmp(argv[i], "--seed")) seed = strtoull(argv[i + 1], NULL, 10);
        else mb = 0;
    }
    if (!mb || threads < 1) { fputs("usage: mule_rank --mb N --threads T --seed S\n", stderr); return 2; }
    omp_set_num_threads(threads);
    size_t n = (mb << 20) / (TRANSFERS_PER_ACCOUNT * (sizeof(Transfer) + sizeof(Inflow)) + 24);
    size_t m = n * TRANSFERS_PER_ACCOUNT;
    double clock = omp_get_wtime();

    Transfer *transfers = xcalloc(m, sizeof *transfers);
    uint8_t *reported = xcalloc(n, 1);
#pragma omp parallel for
    for (size_t i = 0; i < m; i++) transfers[i] = make_transfer(seed, i, n);
#pragma omp parallel for
    for (size_t v = 0; v < n; v++) reported[v] = mix(mix(~seed) + v) % 400 == 0;
    phase("generate", &clock);

    uint64_t *paid_out = xcalloc(n, sizeof *paid_out);
    size_t *start = xcalloc(n + 1, sizeof *start);
#pragma omp parallel for
    for (size_t i = 0; i < m; i++) {
#pragma omp atomic
        paid_out[transfers[i].from] += transfers[i].cents;
#pragma omp atomic
        start[transfers[i].to]++;
    }
    for (size_t v = 1; v <= n; v++) start[v] += start[v - 1];
    Inflow *inflows = xcalloc(m, sizeof *inflows);
#pragma omp parallel for
    for (size_t i = 0; i < m; i++) {
        Transfer t = transfers[i];
        size_t slot;
#pragma omp atomic capture
        slot = --start[t.to];
        inflows[slot] = (Inflow){t.from, ((uint64_t)t.cents << 16) / paid_out[t.from]};
    }
    free(transfers);
    free(paid_out);
    phase("build_graph", &clock);

    uint64_t *risk = xcalloc(n, sizeof *risk), *updated = xcalloc(n, sizeof *updated);
    uint64_t change = 0;
    for (int round = 0; round < ROUNDS; round++) {
        change = 0;
#pragma omp parallel for schedule(dynamic, 4096) reduction(+ : change)
        for (size_t v = 0; v < n; v++) {
            uint64_t sum = 0;
            for (size_t e = start[v]; e < start[v + 1]; e++) sum += risk[inflows[e].from] * inflows[e].share >> 16;
            updated[v] = sum * 80 / 100 + (reported[v] ? SEED_RISK : 0);
            change += updated[v] > risk[v] ? updated[v] - risk[v] : risk[v] - updated[v];
        }
        uint64_t *old = risk;
        risk = updated;
        updated = old;
    }
    phase("propagate", &clock);

    size_t top[TOP + 1], kept = 0, alerts = 0;
    for (size_t v = 0; v < n; v++) {
        if (reported[v]) continue;
        alerts += risk[v] > SEED_RISK / 4;
        size_t at = kept;
        for (; at > 0 && risk[top[at - 1]] < risk[v]; at--) top[at] = top[at - 1];
        top[at] = v;
        if (kept < TOP) kept++;
    }
    phase("report", &clock);
    printf("accounts %zu transfers %zu alerts %zu residual %" PRIu64 "\n", n, m, alerts, change);
    for (size_t k = 0; k < kept; k++) printf("account %zu risk %" PRIu64 "\n", top[k], risk[top[k]]);
    free(risk);
    free(updated);
    free(inflows);
    free(start);
    free(reported);
    return 0;
}
