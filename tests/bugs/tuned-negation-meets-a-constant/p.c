// Usage: p ROWS VALUE. An eighth of the rows have that value. Prints for each loop how many results are `-nan`.
#include <math.h>
#include <stdio.h>
#include <stdlib.h>

static size_t rows;

#define LOOP(name, step)                                                                                                                \
    __attribute__((noinline)) void name(const double *restrict a, const double *restrict b, const unsigned *at, double *restrict out) { \
        for (size_t i = 0; i < rows; i++) step;                                                                                         \
    }

LOOP(extended, out[i] = -(long double)a[at[i]] / (b[i] * 0.7L))
LOOP(nested, for (int j = 0; j < 3; j++) out[(i + j) % rows] = -a[at[i]] / (b[(i + j) % rows] * 3))

static void count_signs(const double *out) {
    size_t negative = 0;
    for (size_t i = 0; i < rows; i++) negative += isnan(out[i]) && signbit(out[i]);
    printf("%zu ", negative);
}

int main(int count, char **arguments) {
    rows = atol(arguments[1]);
    double value = atof(arguments[2]), *a = calloc(rows, sizeof *a), *b = calloc(rows, sizeof *b), *out = calloc(rows, sizeof *out);
    unsigned *at = calloc(rows, sizeof *at);
    for (size_t i = 0; i < rows; i++) a[i] = i % 8 ? 1.5 : value, b[i] = i % 5 + 1, at[i] = i / 64 * 64 + i * 37 % 64;
    extended(a, b, at, out);
    count_signs(out);
    nested(a, b, at, out);
    count_signs(out);
}
