// Tables whose last bits depend on which of their entries the compiler computes itself.
#include <math.h>
#include <stdio.h>

#define EIGHT(n) n, n + 1, n + 2, n + 3, n + 4, n + 5, n + 6, n + 7
#define TABLE(name) __attribute__((noinline)) static void name(double *to, double unknown)

static const int edge[] = {EIGHT(8), EIGHT(16), EIGHT(24), EIGHT(32), EIGHT(40), EIGHT(48), EIGHT(56), EIGHT(64)};

TABLE(edges) { for (int i = 0; i < 32; i++) to[i] = -1 + i * .1; }
// At -O2 only the last three rounds are unrolled.
TABLE(widths) { for (int i = 1; i < 64; i++) to[i] = edge[i] * .1 - edge[i - 1] * .1; }
TABLE(window) { for (int i = 0; i < 40; i++) to[i] = .54f - .46f * cosf(6.2831853f * i / 39); }
TABLE(powers) { for (int i = 0; i < 24; i++) to[i] = pow(unknown, i * .5 - 5); }
TABLE(beside_a_pragma) {
#ifdef PRAGMA
#pragma clang loop vectorize(enable)
#endif
    for (int i = 32; i < 64 + (int)unknown; i++) to[i] += unknown;
    for (int i = 0; i < 32; i++) to[i] = -1 + i * .1;
}

static void (*volatile fillers[])(double *, double) = {edges, widths, window, powers, beside_a_pragma};

int tables(void) {
    for (unsigned which = 0; which < sizeof fillers / sizeof *fillers; which++) {
        double entries[64] = {0};
        fillers[which](entries, .7331);
        for (int i = 0; i < 64; i++) printf("%a%c", entries[i], i < 63 ? ' ' : '\n');
    }
    return 0;
}
