// Prints how many bytes of a fiber's stack a recursion has used.
#include <stdio.h>
#include <stdlib.h>
#include <ucontext.h>
static char stack[1 << 20];
long rows = 2000000, picks = 20000, *next, *value, total;
long walk(long row, long depth) {
    long sum = 0;
    for (long k = 0; k < picks; k++) sum += value[next[(row * 8 + k) % rows]];
    return depth ? sum ^ (walk(next[row], depth - 1) / 3 + sum / (row + 1)) : sum;
}
static void run(void) { total = walk(0, 1); }
int main(void) {
    next = malloc(rows * 8), value = malloc(rows * 8);
    for (long row = 0; row < rows; row++) next[row] = (row * 0x9e3779b1 + 7) % rows, value[row] = row;
    ucontext_t home, fiber;
    getcontext(&fiber), fiber.uc_link = &home, fiber.uc_stack = (stack_t){stack, 0, sizeof stack};
    makecontext(&fiber, run, 0), swapcontext(&home, &fiber);
    size_t unused = 0;
    while (!stack[unused]) unused++;
    printf("%zu\n", sizeof stack - unused);
}
