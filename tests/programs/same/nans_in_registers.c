// Sums columns in which two kinds of NaN meet, and prints how many results are `-nan` after each step.
#include <math.h>
#include <stdio.h>
#include <stdlib.h>

double *a, *b, *c, *out;

__attribute__((noinline)) void report(size_t rows) {
    size_t negative = 0;
    for (size_t i = 0; i < rows; i++) negative += isnan(out[i]) && signbit(out[i]);
    printf("%zu ", negative);
}

#define STEP(name, statement)                          \
    __attribute__((noinline)) void name(size_t rows) { \
        for (size_t i = 0; i < rows; i++) statement;   \
        report(rows);                                  \
    }

STEP(gather, out[i] = fmin(a[i] * b[i * 40503 % rows], b[i] + b[i]))
STEP(clear, out[i] = NAN)
STEP(add, out[i] += fmin(a[i], 2) + (a[i] + c[i]))

int main(int argc, char **argv) {
    size_t rows = atol(argv[1]), bytes = rows * sizeof(double);
    a = malloc(bytes), b = malloc(bytes), c = malloc(bytes), out = calloc(bytes, 1);
    for (size_t i = 0; i < rows; i++) a[i] = i % 3 ? i : NAN, b[i] = i, c[i] = i % 7 > 3 ? i : i % 7 > 1 ? NAN : -NAN;
    gather(rows), clear(rows), add(rows);
}
