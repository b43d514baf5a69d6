// Digests which zero `fmax` and `fmin` give, in a table of 0.0, -0.0 and a few NaNs.
#include <math.h>
#include <stdio.h>
#include <stdlib.h>

#define CASE(name, result) \
    __attribute__((noinline)) void name(const double *row, long rows, long width) { \
        unsigned long digest = 0; \
        for (long at = 0; at < rows; at++, row += width) { \
            volatile double found = (result); \
            digest = digest * 31 + (isnan(found) ? 2 : !!signbit(found)); \
        } \
        printf(#name " %lx\n", digest); \
    }
#define FOLD(choose, start) ({ double best = start; for (long i = 0; i < width; i++) best = choose(best, row[i]); best; })

CASE(most, FOLD(fmax, -INFINITY))
CASE(least, FOLD(fmin, INFINITY))
CASE(pair, fmax(row[0], row[1]))
CASE(narrow, fminf(row[0], row[1]))
CASE(constant, fmin(0.0, row[0]))
CASE(whole, fmax(row[0], at >> width))
CASE(clamp, fmin(row[0], fmax(row[1], -1.0)))

int main(int count, char **words) {
    long rows = atol(words[1]), width = 48 + count;
    unsigned long seed = 1;
    double *table = malloc(rows * width * sizeof *table);
    for (long i = 0; i < rows * width; i++) {
        seed = seed * 6364136223846793005 + 1;
        table[i] = seed >> 56 == 0 ? NAN : seed >> 63 ? -0.0 : 0.0;
    }
    void (*cases[])(const double *, long, long) = {most, least, pair, narrow, constant, whole, clamp};
    for (size_t i = 0; i < sizeof cases / sizeof *cases; i++) cases[i](table, rows, width);
}
