// Calls a hot function of each calling convention through a pointer, with more arguments than any has registers for.
// It does so on the thread's own stack, and on a fiber.
#include <stdio.h>
#include <stdlib.h>
#include <ucontext.h>

enum { ROWS = 2000000, PICKS = 200000 };

long *next, *value;

#define CONVENTIONS(X) X(sysv_abi) X(ms_abi) X(preserve_none) X(preserve_most) X(preserve_all) X(regcall) X(vectorcall) X(swiftcall)

#define DEFINE(convention)                                                                                                                    \
    __attribute__((convention)) long by_##convention(long a, long b, long c, long d, long e, long f, long g, long h, long i, long j,          \
                                                     long k, long l, long m) {                                                                \
        long sum = 0;                                                                                                                         \
        for (long pick = 0; pick < PICKS; pick++) sum += value[next[pick * 8 % ROWS]];                                                        \
        return printf(#convention " %ld: %ld %ld %ld %ld %ld %ld %ld %ld %ld %ld %ld %ld %ld\n", sum, a, b, c, d, e, f, g, h, i, j, k, l, m); \
    }                                                                                                                                         \
    __typeof__(by_##convention) *volatile pointer_##convention = by_##convention;
CONVENTIONS(DEFINE)

static void call_all(void) {
#define CALL(convention) pointer_##convention(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13);
    CONVENTIONS(CALL)
}

int main(void) {
    next = malloc(ROWS * sizeof *next), value = malloc(ROWS * sizeof *value);
    for (long row = 0; row < ROWS; row++) next[row] = (row * 0x9e3779b1 + 7) % ROWS, value[row] = row;
    call_all();

    static char stack[1 << 18];
    static ucontext_t home, fiber;
    getcontext(&fiber), fiber.uc_link = &home, fiber.uc_stack = (stack_t){stack, 0, sizeof stack};
    makecontext(&fiber, call_all, 0), swapcontext(&home, &fiber);
}
