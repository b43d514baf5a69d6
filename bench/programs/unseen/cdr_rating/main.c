// Rates a month of call detail records: radix sort by (subscriber, start time),
// then walk each subscriber's calls against the allowance of their plan.
#define _POSIX_C_SOURCE 200809L
#include <inttypes.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { TIME_BITS = 22, RADIX_BITS = 11, RADIX = 1 << RADIX_BITS, PLANS = 6, ZONES = 4 };

typedef struct { uint64_t key, callee; uint32_t cell; uint16_t seconds, zone; } Cdr;
typedef struct { uint32_t free_minutes, fee, per_minute[ZONES]; } Plan;
typedef struct { uint64_t bills, cents, over_allowance, redials; } Totals;
typedef struct { pthread_t thread; size_t lo, hi, count[RADIX]; Totals totals[PLANS]; } Worker;

static const Plan plans[PLANS] = {
    {0, 0, {12, 18, 60, 150}},     {30, 500, {10, 15, 55, 140}}, {100, 900, {8, 12, 45, 120}},
    {300, 1500, {6, 9, 35, 100}},  {1000, 2500, {4, 6, 20, 80}}, {5000, 4500, {2, 3, 10, 40}}};

static Cdr *calls, *scratch;
static uint8_t *plan_of;
static size_t ncalls, nsubs;
static uint64_t seed = 1;
static int threads = 1, shift;
static Worker *workers;

static uint64_t next(uint64_t *s) {
    uint64_t z = (*s += 0x9e3779b97f4a7c15ULL);
    z = (z ^ (z >> 30)) * 0xbf58476d1ce4e5b9ULL;
    z = (z ^ (z >> 27)) * 0x94d049bb133111ebULL;
    return z ^ (z >> 31);
}

static void *xcalloc(size_t n, size_t size) {
    void *p = calloc(n, size);
    if (!p) { perror("calloc"); exit(1); }
    return p;
}

static void phase(const char *name) {
    static double last;
    struct timespec ts;
    clock_gettime(CLOCK_MONOTONIC, &ts);
    double now = ts.tv_sec + ts.tv_nsec / 1e9;
    if (name) fprintf(stderr, "phase %s %.3f\n", name, now - last);
    last = now;
}

static void run(void *(*fn)(void *)) {
    for (int t = 0; t < threads; t++)
        if (pthread_create(&workers[t].thread, NULL, fn, &workers[t])) { fputs("cannot start thread\n", stderr); exit(1); }
    for (int t = 0; t < threads; t++) pthread_join(workers[t].thread, NULL);
}

static uint64_t subscriber(size_t i) { return calls[i].key >> TIME_BITS; }

static void *generate(void *arg) {
    Worker *w = arg;
    for (size_t i = w->lo; i < w->hi; i++) {
        uint64_t s = seed + i * 0xd1342543de82ef95ULL;
        uint64_t range = next(&s) % nsubs + 1;
        uint64_t sub = next(&s) % range * 2654435761ULL % nsubs;
        Cdr *c = &calls[i];
        c->key = sub << TIME_BITS | next(&s) % (30 * 86400);
        c->callee = 447000000000ULL + (sub * 7919 + next(&s) % 12) % 1000000000;
        c->cell = (sub / 500 + next(&s) % 5) % 60000;
        uint64_t longest = 30u << next(&s) % 7;
        c->seconds = 1 + next(&s) % longest;
        unsigned z = next(&s) % 100;
        c->zone = (z >= 60) + (z >= 92) + (z >= 98);
    }
    return NULL;
}

static void *histogram(void *arg) {
    Worker *w = arg;
    memset(w->count, 0, sizeof w->count);
    for (size_t i = w->lo; i < w->hi; i++) w->count[calls[i].key >> shift & (RADIX - 1)]++;
    return NULL;
}

static void *scatter(void *arg) {
    Worker *w = arg;
    for (size_t i = w->lo; i < w->hi; i++) scratch[w->count[calls[i].key >> shift & (RADIX - 1)]++] = calls[i];
    return NULL;
}

// A worker bills every subscriber whose first call lies in its range.
static void *rate(void *arg) {
    Worker *w = arg;
    size_t i = w->lo;
    while (i > 0 && i < w->hi && subscriber(i) == subscriber(i - 1)) i++;
    while (i < w->hi) {
        uint64_t sub = subscriber(i);
        const Plan *p = &plans[plan_of[sub]];
        Totals *t = &w->totals[plan_of[sub]];
        uint32_t left = p->free_minutes;
        for (size_t first = i; i < ncalls && subscriber(i) == sub; i++) {
            const Cdr *c = &calls[i];
            uint32_t minutes = (c->seconds + 59) / 60;
            if (c->zone < 2) {
                uint32_t covered = minutes < left ? minutes : left;
                left -= covered;
                minutes -= covered;
            }
            uint32_t hour = (c->key & ((1u << TIME_BITS) - 1)) / 3600 % 24;
            t->cents += minutes * p->per_minute[c->zone] / (hour < 7 || hour >= 20 ? 2 : 1);
            t->redials += i > first && c->callee == c[-1].callee && c->cell == c[-1].cell && c->key - c[-1].key < 300;
        }
        t->bills++;
        t->cents += p->fee;
        t->over_allowance += left == 0;
    }
    return NULL;
}

int main(int argc, char **argv) {
    size_t mb = 256;
    for (int i = 1; i + 1 < argc; i += 2) {
        if (!strcmp(argv[i], "--mb")) mb = strtoull(argv[i + 1], NULL, 10);
        else if (!strcmp(argv[i], "--threads")) threads = atoi(argv[i + 1]);
        else if (!strcmp(argv[i], "--seed")) seed = strtoull(argv[i + 1], NULL, 10);
        else mb = 0;
    }
    if (!mb || threads < 1) { fputs("usage: cdr_rating --mb N --threads T --seed S\n", stderr); return 2; }
    phase(NULL);
    ncalls = (mb << 20) / (2 * sizeof(Cdr));
    nsubs = ncalls / 60;
    calls = xcalloc(ncalls, sizeof *calls);
    plan_of = xcalloc(nsubs, 1);
    workers = xcalloc(threads, sizeof *workers);
    for (int t = 0; t < threads; t++) {
        workers[t].lo = ncalls * t / threads;
        workers[t].hi = ncalls * (t + 1) / threads;
    }
    uint64_t s = ~seed;
    for (size_t i = 0; i < nsubs; i++) plan_of[i] = next(&s) % PLANS;
    run(generate);
    phase("generate");

    scratch = xcalloc(ncalls, sizeof *scratch);
    for (shift = 0; (nsubs << TIME_BITS) >> shift; shift += RADIX_BITS) {
        run(histogram);
        size_t at = 0;
        for (int d = 0; d < RADIX; d++)
            for (int t = 0; t < threads; t++) {
                size_t n = workers[t].count[d];
                workers[t].count[d] = at;
                at += n;
            }
        run(scatter);
        Cdr *sorted = scratch;
        scratch = calls;
        calls = sorted;
    }
    free(scratch);
    phase("sort");

    run(rate);
    phase("rate");
    for (int p = 0; p < PLANS; p++) {
        Totals sum = {0};
        for (int t = 0; t < threads; t++) {
            const Totals *x = &workers[t].totals[p];
            sum.bills += x->bills;
            sum.cents += x->cents;
            sum.over_allowance += x->over_allowance;
            sum.redials += x->redials;
        }
        printf("plan %d bills %" PRIu64 " cents %" PRIu64 " over %" PRIu64 " redials %" PRIu64 "\n",
               p, sum.bills, sum.cents, sum.over_allowance, sum.redials);
    }
    free(calls);
    free(plan_of);
    free(workers);
    return 0;
}
