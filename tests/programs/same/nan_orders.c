// Loops in which missing values meet empty ratios: two NaNs with different signs. Prints for each how many results have a negative one.
// It is both C and C++. Usage: nan_orders ROWS.
#include <math.h>
#include <stdio.h>
#include <stdlib.h>

typedef NUMBER number;
typedef struct { number x, y; } point;

static size_t rows;

static void report(const char *name, const number *out) {
    size_t negative = 0;
    for (size_t i = 0; i < rows; i++) negative += signbit(out[i]) != 0;
    printf("%s %zu\n", name, negative);
}

// Every number of `a` is a positive NaN, and every one of `b` a negative one, as is `k`.
#define LOOP(name, count, step)                                                                                    \
    __attribute__((noinline)) void name(const number *a, const number *b, const unsigned *at, number k, number *out) { \
        number sum = k;                                                                                            \
        for (size_t i = 0, end = count; i < end; i++) step;                                                        \
        report(#name, out);                                                                                        \
    }
#define COLUMN(name, result) LOOP(name, rows, out[i] = result)
#define POINT(array) ((point *)array)[i]

COLUMN(sum, a[i] + b[i])
COLUMN(product, b[i] * a[i])
COLUMN(scaled, k * a[i])
COLUMN(shifted, a[i] + k)
COLUMN(fused, a[i] * b[i] + 1)
COLUMN(fused_sum, 3 * a[i] + b[i])
COLUMN(fused_all, k * a[i] + a[at[i]])
COLUMN(negated, 1 - a[i] * b[i])
COLUMN(chained, (a[i] + 1) * (b[i] - 2) + a[i] / 3)
COLUMN(used_twice, (a[i] + b[i]) / (a[i] < b[i] ? a[i] : 2))
COLUMN(gathered, a[i] + b[at[i]])
COLUMN(both_gathered, b[at[i]] * a[at[i]])
COLUMN(called, (number)sqrt(a[i]) + b[i])
COLUMN(running, (sum = (i % 2 ? k : 1) + sum * a[i]))
LOOP(total, rows, out[i] = sum += a[i])
LOOP(updated, rows, (out[i] = k, out[at[i] % (i + 1)] += a[i]))
LOOP(points, rows / 2, (POINT(out) = (point){POINT(a).x + POINT(b).x, POINT(a).y + POINT(b).y}))

int main(int argc, char **argv) {
    rows = atol(argv[1]);
    number *a = (number *)calloc(rows, sizeof *a), *b = (number *)calloc(rows, sizeof *b), *out = (number *)calloc(rows, sizeof *out);
    unsigned *at = (unsigned *)calloc(rows, sizeof *at);
    volatile number missing = NAN, empty = -NAN;
    for (size_t i = 0; i < rows; i++) a[i] = missing, b[i] = empty, at[i] = i / 64 * 64 + i * 37 % 64;
    void (*const loops[])(const number *, const number *, const unsigned *, number, number *) = {
        sum, product, scaled, shifted, fused, fused_sum, fused_all, negated, chained, used_twice,
        gathered, both_gathered, called, running, total, updated, points,
    };
    for (size_t loop = 0; loop < sizeof loops / sizeof *loops; loop++) loops[loop](a, b, at, empty, out);
}
