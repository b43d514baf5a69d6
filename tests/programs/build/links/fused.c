// Prints 0, unless the compiler fuses a product with a sum although a pragma forbids it.
#include <stdio.h>
#include <stdlib.h>

#ifdef __FAST_MATH__
#pragma float_control(precise, on)
#else
#pragma STDC FP_CONTRACT OFF
#endif

static volatile long length = 1 << 18;

int fused(void) {
    long rows = length;
    double *x = malloc(rows * sizeof *x), *squares = malloc(rows * sizeof *x), error = 0;
    for (long at = 0; at < rows; at++) x[at] = (at + 1) / 7.0, squares[at] = x[at] * x[at];
    for (long at = 0; at < rows; at++) {
        double product = x[at] * x[at];
        error += product - squares[at];
    }
    printf("%a\n", error);
    return 0;
}
