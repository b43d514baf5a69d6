// Sweeps a table once for two fields of each row, and its first part once for every word. Each sweep is one plain loop with much
// to compute, so it lasts for several tenths of a second on any machine. Argument: the table's MiB.
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

#define TIMES_4(step) step step step step
#define STIR(state) TIMES_4(TIMES_4(state = (state ^ state >> 29) * 0xbf58476d1ce4e5b9;))

struct row {
    uint64_t key, amount, other[14];
};

__attribute__((noinline)) static uint64_t digest_fields(const struct row *rows, size_t count) {
    uint64_t state = 0;
    for (size_t i = 0; i < count; i++) {
        state ^= rows[i].key;
        STIR(state) STIR(state) STIR(state) STIR(state)
        state += rows[i].amount;
    }
    return state;
}

__attribute__((noinline)) static void stir_words(uint64_t *words, size_t count, uint64_t *last) {
    uint64_t state = 0;
    for (size_t i = 0; i < count; i++) {
        state ^= words[i];
        STIR(state)
        words[i] = state;
    }
    *last = state;
}

int main(int argc, char **argv) {
    size_t count = ((size_t)atol(argv[1]) << 20) / sizeof(struct row);
    struct row *rows = malloc(count * sizeof *rows);
    if (!rows) return 9;
    for (size_t i = 0; i < count; i++) rows[i] = (struct row){i * 0x9e3779b97f4a7c15, i, {i, i}};
    uint64_t last;
    stir_words((uint64_t *)rows, count * 5, &last);
    printf("%016lx %016lx\n", digest_fields(rows, count), last);
}
