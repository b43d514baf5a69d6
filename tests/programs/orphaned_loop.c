// The threads of a team reach one dynamic loop by two ways, so that they run different inlined copies of it.

#include <omp.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

static _Thread_local volatile uint64_t sink;

static inline __attribute__((always_inline)) void step(uint64_t *to, const uint64_t *from, size_t count, int trips) {
    uint64_t sum = 0;
#pragma omp for schedule(dynamic, 64)
    for (size_t i = 0; i < count; i++) {
        for (int trip = 0; trip < trips; trip++) sum += from[(i + trip) * 0x9e3779b97f4a7c15 % count];
        to[i]++;
    }
    sink = sum;
}

int main(int argument_count, char **arguments) {
    size_t count = strtoul(arguments[1], NULL, 10), wrong = 0;
    uint64_t *from = malloc(count * sizeof *from), *to = calloc(count, sizeof *to);
    for (size_t i = 0; i < count; i++) from[i] = i;
#pragma omp parallel num_threads(2)
    if (omp_get_thread_num() == 0) {
        step(to, from, count, 16 * argument_count);
        fflush(stdout);
    } else {
        step(to, from, count, argument_count);
    }
    for (size_t i = 0; i < count; i++) wrong += to[i] != 1;
    printf("%zu iterations did not run once\n", wrong);
}
