// Uniform and skewed keys for the C and C++ programs, on top of what the benchmark jobs share.
#pragma once

#include "../../../jobs/common/job.h"

// Maps uniform random bits to [0, bound).
static inline uint64_t below(uint64_t bits, uint64_t bound) {
    return (uint64_t)((unsigned __int128)bits * bound >> 64);
}

// Maps uniform random bits to [0, bound) by Zipf(0.75): the rank's fourth root is uniform.
static inline uint64_t skewed(uint64_t bits, uint64_t bound) {
    uint64_t square = below(bits, bits);
    uint64_t rank = below(below(square, square), bound);
    return (rank + 1) * 2654435761 % bound; // a prime stride spreads the popular keys
}

// Summed over a multiset of pairs, this gives a digest that ignores their order.
static inline uint64_t digest_pair(uint64_t a, uint64_t b) {
    return mix(mix(a) ^ b);
}

// Returns zeroed memory, or exits.
static inline void *allocate(size_t count, size_t size) {
    void *memory = calloc(count ? count : 1, size);
    if (!memory) {
        perror("calloc");
        exit(1);
    }
    return memory;
}
