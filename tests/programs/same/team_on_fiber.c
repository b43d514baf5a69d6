// A dynamic loop of OpenMP. With an argument, its first thread runs on a fiber.
#include <stdio.h>
#include <stdlib.h>
#include <ucontext.h>

long rows, width = 16, *next, *value, *sums;

static void add_up(void) {
#pragma omp parallel for schedule(monotonic : dynamic, 256) num_threads(3)
    for (long group = 0; group < rows / width; group++)
        for (long row = group * width; row < (group + 1) * width; row++) sums[group] += value[next[row]];
}

int main(int argc, char **argv) {
    rows = 2000000 + argc * width;
    next = malloc(rows * sizeof *next), value = malloc(rows * sizeof *value), sums = calloc(rows, sizeof *sums);
    for (long row = 0; row < rows; row++) next[row] = (row * 0x9e3779b1 + 7) % rows, value[row] = row;
    add_up();
    for (int round = 0; argc > 1 && round < 10; round++) {
        static char stack[1 << 20];
        ucontext_t home, fiber;
        getcontext(&fiber), fiber.uc_link = &home, fiber.uc_stack = (stack_t){stack, 0, sizeof stack};
        makecontext(&fiber, add_up, 0), swapcontext(&home, &fiber);
    }
    unsigned long digest = 0;
    for (long group = 0; group < rows / width; group++) digest = digest * 31 + sums[group];
    printf("%lx\n", digest);
}
