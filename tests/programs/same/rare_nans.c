// Sums and products in which two kinds of NaN meet, for arithmetic that is no single instruction. Prints how many results are `-nan`.
#include <math.h>
#include <stdio.h>
#include <stdlib.h>

typedef NUMBER number;

static number *a, *b, *out;
static double *totals;
static _Float16 *halves;

#define STEP(name, statement, result)                                                      \
    __attribute__((noinline)) void name(size_t rows) {                                     \
        for (size_t i = 0; i < rows; i++) statement;                                       \
        size_t negative = 0;                                                               \
        for (size_t i = 0; i < rows; i++) negative += result != result && signbit(result); \
        printf("%s %zu\n", #name, negative);                                               \
    }

STEP(sum, out[i] = a[i] + b[i], out[i])
STEP(product, out[i] = a[i] * b[i * 40503 % rows], out[i])
STEP(update, out[i] += a[i] * b[i] + b[i], out[i])
STEP(atomic, __atomic_fetch_add(&totals[i * 40503 % rows], (double)b[i], __ATOMIC_RELAXED), totals[i])
STEP(half, halves[i] += (_Float16)(double)b[i], (float)halves[i])

int main(int argc, char **argv) {
    size_t rows = atol(argv[1]);
    a = malloc(rows * sizeof *a), b = malloc(rows * sizeof *b), out = malloc(rows * sizeof *out);
    totals = malloc(rows * sizeof *totals), halves = malloc(rows * sizeof *halves);
    for (size_t i = 0; i < rows; i++) halves[i] = totals[i] = a[i] = i % 3 ? NAN : 1, b[i] = i % 5 ? -NAN : 2;
    sum(rows), product(rows), update(rows), atomic(rows), half(rows);
}
