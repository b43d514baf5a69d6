#include <math.h>
#include <stdio.h>
#include <stdlib.h>
__attribute__((noinline)) void edges(double *to) { for (int i = 0; i < 32; i++) to[i] = -1 + i * .1; }
__attribute__((noinline)) void window(float *to) { for (int i = 0; i < 40; i++) to[i] = .54f - .46f * cosf(6.2831853f * i / 39); }
static union { double edges[32]; float window[64]; unsigned words[64]; } one, two;
int main(int count, char **arguments) {
    size_t n = 3000000 + count; unsigned *rows = malloc(n * 4), first = 0, second = 0;
    edges(one.edges), window(two.window);
    for (size_t i = 0; i < n; i++) rows[i] = i % 64;
    for (size_t i = 0; i < n; i++) first += one.words[rows[i * 7919 % n]], second += two.words[rows[i]];
    printf("%u/%u\n", first, second);
}
