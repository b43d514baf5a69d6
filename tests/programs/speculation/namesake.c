// A function with effects that has the name of one of the maths library's, in a library that was not tuned.
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

#ifdef LIBRARY
int lines_logged;
int logf(const char *line) { return ++lines_logged; }
#else
extern int lines_logged;
int logf(const char *line);

enum { ROWS = 1 << 17, CELLS = 12 << 20 };

static uint64_t mix(uint64_t x) { return (x ^ x >> 31) * 0xd6e8feb86659fd93 >> 11; }

int main(void) {
    uint64_t *table = malloc(CELLS * sizeof *table), sum = 0;
    for (uint64_t i = 0; i < CELLS; i++) table[i] = i;
    for (uint64_t row = 0; row < ROWS; row++) sum += table[mix(row) % CELLS] + logf("a row");
    printf("sum %lu, %d lines\n", sum, lines_logged);
}
#endif
