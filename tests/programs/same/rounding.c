// Prints the bits of sums and powers whose code is in another file, and whose arguments are partly constants.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

double cross(double, double, double, double), rest(double, double, double), power(double, double);
float sine(float);

static unsigned long bits(double value) {
    unsigned long word;
    memcpy(&word, &value, sizeof word);
    return word;
}

__attribute__((target("fma"))) static size_t count_with_fma(const double *x, const double *y, size_t n) {
    size_t parallel = 0;
    for (size_t i = 0; i < n; i++) parallel += cross(x[i], y[i], x[i], y[i]) == 0;
    return parallel;
}

int main(int argc, char **argv) {
    size_t n = atol(argv[1]);
    double *x = malloc(n * sizeof *x), *y = malloc(n * sizeof *y);
    for (size_t i = 0; i < n; i++) x[i] = i / 7. + 1, y[i] = i % 333 / 3.;
    if (__builtin_cpu_supports("fma")) printf("%zu\n", count_with_fma(x, y, n));

    unsigned long squares = 0, inverses = 0, tens = 0, rests = 0;
    for (size_t i = 0; i < n; i++) {
        squares += bits(power(x[i], 2)), inverses += bits(power(x[i], -1)), tens += bits(power(8, y[i] / 7));
        rests += bits(rest(.1, 10, y[i]));
    }
    printf("%lx %lx %lx %lx %a %a\n", squares, inverses, tens, rests, rest(.1, 10, 1), sine(0x1.0c152p-1f));
}
