// Sorts pointers to names, which only the C library reads.
// Usage: names MIB
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { ROW_BYTES = 256 };

static int by_name(const void *a, const void *b) { return strcmp(*(char *const *)a, *(char *const *)b); }

int main(int count, char **words) {
    size_t rows = ((size_t)atol(words[1]) << 20) / ROW_BYTES, digest = 0;
    char *table = calloc(rows, ROW_BYTES), **names = malloc(rows * sizeof *names);
    for (size_t row = 0; row < rows; row++) sprintf(table + row * ROW_BYTES, "%zx", row * 0x9e3779b97f4a7c15);
    for (size_t row = 0; row < rows; row++) names[row] = table + row * 7919 % rows * ROW_BYTES;
    qsort(names, rows, sizeof *names, by_name);
    for (size_t row = 0; row < rows; row++) digest = digest * 31 + (names[row] - table);
    printf("%zx\n", digest);
}
