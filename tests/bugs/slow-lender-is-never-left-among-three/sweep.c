// Rewrites and checks 128 MiB that do not pack, again and again, and prints a line for every 8 MiB.
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

static uint64_t value(uint64_t round, uint64_t index) {
    uint64_t x = (round << 32 | index) * 0x9e3779b97f4a7c15;
    return round ? x ^ x >> 29 : 0;
}

int main(void) {
    enum { WORDS = 16 << 20 };
    uint64_t *table = calloc(WORDS, 8);
    for (uint64_t round = 0; table; round++)
        for (uint64_t i = 0; i < WORDS; i++) {
            if (table[i] != value(round, i)) return 3;
            table[i] = value(round + 1, i);
            if (i % (1 << 20) == 0) puts("step"), fflush(stdout);
        }
    return 2;
}
