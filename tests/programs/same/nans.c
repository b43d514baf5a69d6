// Sums and products of columns in which missing values meet empty ratios: two NaNs with different signs. Prints a hash of all bits.
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

typedef NUMBER number;
typedef number triple __attribute__((ext_vector_type(3)));

static size_t rows;
static number *a, *b, *out;

static void report(const char *name) {
    unsigned long hash = 0, bits = 0;
    for (size_t i = 0; i < rows; i++) memcpy(&bits, &out[i], sizeof(number)), hash = hash * 31 + bits + (bits >> 31);
    printf("%s %lx\n", name, hash);
}

#define COLUMN(name, result)                                      \
    __attribute__((noinline)) void name(size_t count) {           \
        for (size_t i = 0; i < count; i++) out[i] = result;       \
        report(#name);                                            \
    }

static number third(size_t i) { return ((triple){1, a[i], a[i]} * (triple){b[i], 2, b[i]}).z; }

COLUMN(sum, a[i] + b[i])
COLUMN(product, a[i] * b[i])
COLUMN(fused, a[i] * b[i] + 1)
COLUMN(negated, 1 - a[i] * b[i])
COLUMN(gathered, a[i] + b[i * 40503 % count])
COLUMN(in_vector, third(i))

int main(int argc, char **argv) {
    rows = atol(argv[1]);
    a = malloc(rows * sizeof *a), b = malloc(rows * sizeof *b), out = malloc(rows * sizeof *out);
    volatile number zero = 0;
    // Without a second argument, no two NaNs meet that differ.
    for (size_t i = 0; i < rows; i++) a[i] = i % 3 ? NAN : i, b[i] = argc > 2 && i % 5 ? zero / zero : i % 7 ? i : NAN;
    sum(rows), product(rows), fused(rows), negated(rows), gathered(rows), in_vector(rows);
}
