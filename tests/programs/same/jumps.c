// Two states that jump to each other, and pass a record by value. The stock build runs any number of steps in one frame.
#include <stdio.h>
#include <stdlib.h>
#ifndef ALIGNMENT
#define ALIGNMENT 8
#endif
#ifndef RESULT
#define RESULT total
#endif
struct __attribute__((aligned(ALIGNMENT))) settings { long picks, other[3]; };
static long *table, words = 2000000, total;
#define STATE(name, next)                                                                                          \
    __attribute__((noinline)) long name(struct settings settings, long steps) {                                    \
        for (long i = 0; i < settings.picks; i++) total += table[((i + steps) * 0x9e3779b97f4a7c15 >> 20) % words]; \
        if (!steps) return RESULT;                                                                                 \
        __attribute__((musttail)) return next(settings, steps - 1);                                                \
    }
long pong(struct settings, long);
STATE(ping, pong)
STATE(pong, ping)
int main(int count, char **arguments) {
    table = malloc(words * sizeof *table);
    for (long i = 0; i < words; i++) table[i] = i;
    long result = ping((struct settings){atol(arguments[2])}, atol(arguments[1]));
    printf("%ld %ld\n", result, total);
}
