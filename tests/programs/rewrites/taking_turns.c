// Two loops sweep their columns in turns, a few thousand rows at a time.
// Usage: GROUPS
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

enum { COLUMNS = 5, GROUP_ROWS = 1024 };

__attribute__((noinline)) static uint32_t *make_column(size_t rows, uint32_t factor) {
    uint32_t *column = malloc(rows * sizeof *column);
    for (size_t row = 0; row < rows; row++) column[row] = row * factor;
    return column;
}

__attribute__((noinline)) static uint64_t products(uint32_t *const *columns, size_t first) {
    uint64_t sum = 0;
    for (size_t row = first; row < first + GROUP_ROWS; row++)
        sum += columns[0][row] * columns[1][row] + columns[2][row] * columns[3][row];
    return sum;
}

__attribute__((noinline)) static uint64_t total(const uint32_t *column, size_t first) {
    uint64_t sum = 0;
    for (size_t row = first; row < first + GROUP_ROWS; row++) sum += column[row];
    return sum;
}

int main(int argc, char **argv) {
    size_t groups = atol(argv[1]);
    uint32_t *columns[COLUMNS];
    for (int column = 0; column < COLUMNS; column++) columns[column] = make_column(groups * GROUP_ROWS, 2654435761u + column);
    uint64_t digest = 0;
    for (size_t first = 0; first < groups * GROUP_ROWS; first += GROUP_ROWS)
        digest = digest * 31 + products(columns, first) + total(columns[4], first);
    printf("%016lx\n", digest);
}
