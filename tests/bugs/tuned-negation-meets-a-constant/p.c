// Prints how many results are a negative NaN, if every eighth number of a column is the one given. Usage: p ROWS NUMBER.
#include <math.h>
#include <stdio.h>
#include <stdlib.h>

__attribute__((noinline)) void scale(const double *a, const double *b, double *out, size_t rows) {
    for (size_t i = 0; i < rows; i++) out[i] = -3 / a[i] * -b[i];
}

int main(int argc, char **argv) {
    const size_t rows = atol(argv[1]);
    double *a = calloc(rows, sizeof *a), *b = calloc(rows, sizeof *b), *out = calloc(rows, sizeof *out);
    for (size_t i = 0; i < rows; i++) a[i] = i % 5 + 1, b[i] = i % 8 ? 1.5 : atof(argv[2]);
    scale(a, b, out, rows);
    size_t negative = 0;
    for (size_t i = 0; i < rows; i++) negative += isnan(out[i]) && signbit(out[i]);
    printf("%zu\n", negative);
}
