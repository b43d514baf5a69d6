// Loops that negate products of a column with missing values, which are all the same NaN. Prints for each how many results have a sign.
// Usage: negated_products ROWS.
#include <math.h>
#include <stdio.h>
#include <stdlib.h>

static size_t rows;

#define LOOP(name, step)                                                                                               \
    __attribute__((noinline)) void name(const double *a, const double *b, const unsigned *at, double k, double *out) { \
        for (size_t i = 0, end = rows; i < end; i++) step;                                                             \
    }

LOOP(gathered, out[i] -= k * a[at[i]] * b[i])
LOOP(columns, out[i] -= b[i] * a[i] * b[i])
LOOP(four_factors, out[i] -= k * b[i] * a[i] * b[at[i]])
LOOP(quotient, out[i] -= a[i] / b[i] * k)
LOOP(scattered, out[at[i]] -= k * a[i] * b[i])
LOOP(two_products, out[i] = b[i] * k - b[at[i]] * a[i])
LOOP(square, out[i] = -(a[i] * a[i]))
LOOP(negated_term, out[i] = b[i] * b[i] - a[at[i]])
LOOP(both_negated, out[i] -= -k - a[at[i]] * b[i])
LOOP(minus_one, out[i] = b[i] / (-1 * a[at[i]]))
LOOP(two_factors, out[i] -= a[at[i]] * b[i])
LOOP(constant_takes_negation, out[i] = -3 / b[i] * -a[i])
LOOP(constant_beside_gather, out[i] = -3 / b[i] * -a[at[i]])
LOOP(constant_in_divisor, out[at[i]] = -a[i] / (0.7 * b[i]))
LOOP(negated_magnitude, out[i] = 3 / b[i] * -fabs(a[at[i]]))
LOOP(magnitude_as_dividend, out[i] = -fabs(a[at[i]]) / (2 * b[i]))

int main(int argc, char **argv) {
    rows = atol(argv[1]);
    double *a = calloc(rows, sizeof *a), *b = calloc(rows, sizeof *b), *out = calloc(rows, sizeof *out);
    unsigned *at = calloc(rows, sizeof *at);
    for (size_t i = 0; i < rows; i++) a[i] = i % 8 ? 1.5 : NAN, b[i] = i % 5 + 1, at[i] = i / 64 * 64 + i * 37 % 64;
    void (*const loops[])(const double *, const double *, const unsigned *, double, double *) = {
        gathered, columns, four_factors, quotient, scattered, two_products, square, negated_term, both_negated, minus_one,
        two_factors, constant_takes_negation, constant_beside_gather, constant_in_divisor, negated_magnitude, magnitude_as_dividend,
    };
    for (size_t loop = 0; loop < sizeof loops / sizeof *loops; loop++) {
        for (size_t i = 0; i < rows; i++) out[i] = 100;
        loops[loop](a, b, at, argc + 0.5, out);
        size_t negative = 0;
        for (size_t i = 0; i < rows; i++) negative += isnan(out[i]) && signbit(out[i]);
        printf("%zu %zu\n", loop, negative);
    }
}
