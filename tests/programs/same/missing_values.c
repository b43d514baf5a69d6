// Differences in which a missing value is gathered, or is the same for all rows. Only one kind of NaN occurs. Prints how many results are `-nan`.
#include <math.h>
#include <stdio.h>
#include <stdlib.h>

static double *price, *rate, *out;
double mean = NAN;

#define RATE rate[i * 40503 % rows]

#define COLUMN(name, result)                                                            \
    __attribute__((noinline)) void name(size_t rows) {                                  \
        size_t negative = 0;                                                            \
        double constant = mean;                                                         \
        for (size_t i = 0; i < rows; i++) out[i] = result;                              \
        for (size_t i = 0; i < rows; i++) negative += isnan(out[i]) && signbit(out[i]); \
        printf(#name " %zu\n", negative);                                               \
    }

COLUMN(less_a_product, 1 - RATE * price[i])
COLUMN(from_a_product, price[i] * price[rows - 1 - i] - RATE)
COLUMN(from_a_multiple, 2.5 * price[i] - RATE)
// The stock build negates this one before the loop.
COLUMN(less_a_constant, price[i] * price[i * 40503 % rows] - constant)

int main(int argc, char **argv) {
    size_t rows = atol(argv[1]);
    price = malloc(rows * sizeof *price), rate = malloc(rows * sizeof *rate), out = malloc(rows * sizeof *out);
    for (size_t i = 0; i < rows; i++) price[i] = i + 1, rate[i] = i % 3 ? i : NAN;
    less_a_product(rows), from_a_product(rows), from_a_multiple(rows), less_a_constant(rows);
}
