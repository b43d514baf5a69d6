// Looks keys up in a small table, forwards and backwards. The keys lie between two guard pages. Usage: MIB
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>

enum { PAGE = 4096, ENTRIES = 500 << 10 };

__attribute__((noinline)) uint64_t forwards(const uint32_t *keys, size_t rows, const uint64_t *table) {
    uint64_t sum = 0;
    for (size_t i = 0; i < rows; i++) sum += table[keys[i]];
    return sum;
}

// Only the keys say where this one ends.
__attribute__((noinline)) uint64_t backwards(const uint32_t *key, const uint64_t *table) {
    uint64_t sum = 0;
    for (; *key; key--) sum += table[*key];
    return sum;
}

// A loop with another inside has no strips, and reads ahead by itself.
__attribute__((noinline)) uint64_t count(const uint32_t *keys, size_t rows, uint64_t *counts) {
    uint64_t sum = 0;
    for (size_t i = 0; i < rows; i++) {
        uint64_t *own = &counts[keys[i]], seen = 0;
        while (!__atomic_compare_exchange_n(own, &seen, seen + 1, 0, __ATOMIC_RELAXED, __ATOMIC_RELAXED)) {}
        sum += seen;
    }
    return sum;
}

int main(int argc, char **argv) {
    size_t bytes = (size_t)atol(argv[1]) << 20, rows = bytes / sizeof(uint32_t);
    char *all = mmap(0, bytes + 2 * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (all == MAP_FAILED || mprotect(all, PAGE, PROT_NONE) || mprotect(all + PAGE + bytes, PAGE, PROT_NONE)) return 2;
    uint32_t *keys = (uint32_t *)(all + PAGE);
    uint64_t *table = malloc(ENTRIES * sizeof *table), x = 1;
    for (size_t i = 0; i < ENTRIES; i++) table[i] = i * 3;
    for (size_t i = 1; i < rows; i++) keys[i] = 1 + ((x = x * 6364136223846793005u + 1) >> 33) % (ENTRIES - 1);
    printf("%lu\n", forwards(keys, rows, table));
    printf("%lu\n", backwards(keys + rows - 1, table));
    printf("%lu\n", count(keys, rows, calloc(ENTRIES, sizeof *table)));
}
