// usage: p ROWS STEPS [wait]
// With `wait`, the loop stops at a mark in `table` just before it would read `cold`.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#if __has_include(<farside.h>)
#include <farside.h>
#else
static int farside_sync(void) { return 0; }
#endif

enum { COLD_BYTES = 128 << 20 };

__attribute__((noinline)) static size_t probe(size_t *table, size_t rows, size_t *cold, size_t first_cold, size_t steps) {
    size_t sum = 0;
    for (size_t i = 0; i < steps; i++) {
        size_t key = __builtin_expect(i == first_cold, 0) ? cold[i % 1000] : i;
        size_t value = table[key * 2654435761 % rows];
        if (value == 1) break;
        sum += value;
    }
    return sum;
}

int main(int count, char **words) {
    size_t rows = atol(words[1]), steps = atol(words[2]), *cold = malloc(COLD_BYTES);
    // A table that fits the budget would be pinned, and no slice would run. So this one has a large unused tail.
    size_t *table = malloc(rows * sizeof *table + COLD_BYTES);
    setvbuf(stdin, malloc(BUFSIZ), _IOFBF, BUFSIZ);
    memset(cold, 3, COLD_BYTES), memset(table + rows, 3, COLD_BYTES);
    for (size_t i = 0; i < rows; i++) table[i] = 2;
    table[steps * 2654435761 % rows] = 1;
    // A sync makes room for its own copies, and may evict the table for that. So it comes first.
    if (count > 3) farside_sync();
    // This makes the table local.
    for (size_t i = 0; i < rows; i += 512) ((volatile size_t *)table)[i];
    if (count > 3) printf("ready %zu\n", probe(table, rows, cold, -1, 2 * steps)), fflush(stdout), getchar();
    printf("%zu\n", probe(table, rows, cold, count > 3 ? steps + 1 : 5, 2 * steps));
}
