// The command line and the random numbers of the C and C++ jobs.
#ifndef JOB_H
#define JOB_H

#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

typedef struct {
    uint64_t bytes;
    int threads;
    uint64_t seed;
} Options;

static inline void usage(const char *program) {
    fprintf(stderr, "usage: %s [--mb N] [--threads N] [--seed N]\n", program);
    exit(2);
}

static inline Options parse_options(int argc, char **argv) {
    Options options = {UINT64_C(4096) << 20, 4, 1};
    for (int i = 1; i < argc; i += 2) {
        if (i + 1 == argc)
            usage(argv[0]);
        char *end;
        uint64_t value = strtoull(argv[i + 1], &end, 10);
        if (end == argv[i + 1] || *end)
            usage(argv[0]);
        if (!strcmp(argv[i], "--mb") && value)
            options.bytes = value << 20;
        else if (!strcmp(argv[i], "--threads") && value)
            options.threads = (int)value;
        else if (!strcmp(argv[i], "--seed"))
            options.seed = value;
        else
            usage(argv[0]);
    }
    return options;
}

// One to one, so distinct rows get distinct identifiers.
static inline uint64_t mix(uint64_t x) {
    x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
    x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
    return x ^ (x >> 31);
}

typedef struct {
    uint64_t state;
} Rng;

static inline Rng row_rng(uint64_t seed, uint64_t table, uint64_t row) {
    Rng rng = {mix(mix(mix(seed) + table) + row)};
    return rng;
}

static inline uint64_t rng_next(Rng *rng) { return mix(rng->state += 0x9e3779b97f4a7c15); }

static inline uint64_t rng_below(Rng *rng, uint64_t n) { return rng_next(rng) % n; }

// A power law: the first 1% of 0..n gets 32% of the draws, and the first 10% gets 56%.
static inline uint64_t rng_skewed(Rng *rng, uint64_t n) {
    double u = (double)(rng_next(rng) >> 11) * 0x1p-53;
    return (uint64_t)(u * u * u * u * (double)n);
}

// The same law, with the busy values spread over 0..n.
static inline uint64_t rng_scattered(Rng *rng, uint64_t n) { return (rng_skewed(rng, n) + 1) * 2654435761 % n; }

#endif
