// Sorts random rows of 64 bytes, and prints a hash of their order. Usage: p MIB.
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

typedef struct {
    uint64_t key, rest[7];
} Row;

static int by_key(const void *one, const void *other) {
    const uint64_t left = ((const Row *)one)->key, right = ((const Row *)other)->key;
    return (left > right) - (left < right);
}

int main(int argc, char **argv) {
    const size_t count = (atol(argv[1]) << 20) / sizeof(Row);
    Row *rows = calloc(count, sizeof *rows);
    uint64_t state = 1, hash = 0;
    for (size_t i = 0; i < count; i++) rows[i].key = state = state * 6364136223846793005u + 1442695040888963407u;
    qsort(rows, count, sizeof *rows, by_key);
    for (size_t i = 0; i < count; i++) hash = hash * 31 + rows[i].key;
    printf("%lx\n", hash);
}
