#include "tally.h"

__attribute__((noinline)) static uint64_t step(uint64_t value) { return value % 1000; }

uint64_t tally(const uint64_t *values, size_t count) {
    uint64_t sum = 0;
    for (size_t at = 0; at < count; at++) sum += step(values[values[at] % count]);
    return sum;
}
