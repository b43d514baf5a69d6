// Arithmetic on gathered values, whose results depend on what a flag or a pragma lets the compiler do.
#include <stdio.h>
#include <stdlib.h>

#ifdef REASSOCIATES
#pragma clang fp reassociate(on)
#endif

static volatile size_t length = 1000000;

static size_t mix(size_t x) { return (x + 1) * 0x9e3779b97f4a7c15 >> 29; }

// The stock compiler finds it too large to inline.
float scaled(float price, float amount) {
    volatile int spent = 0;
#pragma unroll
    for (int i = 0; i < 60; i++) spent += i;
    return price * amount;
}

int loose(void) {
    size_t rows = length;
    float *prices = malloc(rows * sizeof *prices), total = 0, rest = 0;
    unsigned *items = malloc(rows * sizeof *items);
    for (size_t at = 0; at < rows; at++) prices[at] = 1 + mix(at) % 100 / 100.f, items[at] = mix(~at) % rows;
#ifdef VECTORISES
#pragma clang loop vectorize(enable)
#else
#pragma omp simd reduction(+ : total)
#endif
    for (size_t at = 0; at < rows; at++) total += prices[at] * prices[items[at]];
    for (size_t at = 0; at < rows / 16; at++) rest = scaled(prices[items[at]], 1.1f) - rest;
    printf("%a %a\n", total, rest);
    return 0;
}
