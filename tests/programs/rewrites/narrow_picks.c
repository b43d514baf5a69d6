// A loop that is tuned on picks from all over a table. A larger input may pick from a small part of it, which page faults would keep.
// Usage: MIB PICKS [CELLS_IN_USE]
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

static uint64_t mix(uint64_t x) { return x = (x ^ x >> 31) * 0x9e3779b97f4a7c15, x ^ x >> 29; }

__attribute__((noinline)) static uint64_t sum_picks(const uint64_t *table, size_t mask, size_t picks) {
    uint64_t sum = 0;
    for (size_t i = 0; i < picks; i++) sum += table[(i * 0x9e3779b97f4a7c15 >> 32) & mask];
    return sum;
}

int main(int argc, char **argv) {
    size_t cells = (size_t)atol(argv[1]) << 17;
    uint64_t *table = malloc(cells * 8);
    for (size_t i = 0; i < cells; i++) table[i] = mix(i);
    printf("%016lx\n", sum_picks(table, (argc > 3 ? (size_t)atol(argv[3]) : cells) - 1, atol(argv[2])));
}
