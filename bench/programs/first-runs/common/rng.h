/* Integer-only hashing and random numbers, so that every compiler makes the same data. */
#ifndef RNG_H
#define RNG_H

#include <stdint.h>

typedef struct {
    uint64_t state;
} Rng;

static inline uint64_t mix(uint64_t x) {
    x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9u;
    x = (x ^ (x >> 27)) * 0x94d049bb133111ebu;
    return x ^ (x >> 31);
}

/* Digests are wrapping sums of these hashes, so the order of rows does not matter. */
static inline uint64_t hash2(uint64_t a, uint64_t b) {
    return mix(mix(a + 0x9e3779b97f4a7c15u) + b);
}

/* An independent stream for one row, or block of rows, of one table. */
static inline Rng rng_for(uint64_t seed, uint64_t table, uint64_t row) {
    Rng rng = {hash2(hash2(seed, table), row)};
    return rng;
}

static inline uint64_t rng_next(Rng *rng) { return mix(rng->state += 0x9e3779b97f4a7c15u); }

static inline uint64_t rng_below(Rng *rng, uint64_t n) {
    return (uint64_t)(((__uint128_t)rng_next(rng) * n) >> 64);
}

/* A Zipf-like key below n: the r-th busiest has a weight near 1 / (r + 8).
 * The busy keys are scattered over the whole range. */
static inline uint64_t rng_skewed(Rng *rng, uint64_t n) {
    uint64_t octaves = 61 - __builtin_clzll(n + 7);
    for (;;) {
        uint64_t width = (uint64_t)8 << rng_below(rng, octaves);
        uint64_t rank = width - 8 + rng_below(rng, width);
        if (rank < n) return (rank + 1) * 2654435761u % n;
    }
}

#endif
