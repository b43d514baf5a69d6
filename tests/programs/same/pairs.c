/* Tasks come in pairs: each sums its rows, and the first of a pair then waits for the second's sum.
 * With chunks of one task and two threads or more, another thread always takes the second. */
#include <sched.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>

#ifdef FENCES
#define _Atomic
#define sched_yield __sync_synchronize
#elif defined ADDS
#define _Atomic
long turns;
#define sched_yield() __sync_fetch_and_add(&turns, 1)
#endif

int main(int count, char **arguments) {
    long tasks = atol(arguments[1]), width = 8192, total = 0;
    long *rows = malloc(tasks * width * sizeof *rows);
    _Atomic long *sums = calloc(tasks, sizeof *sums);
    for (long i = 0; i < tasks * width; i++) rows[i] = 1 + i * 7919 % 1013;
#pragma omp parallel for schedule(monotonic : dynamic, 1) num_threads(3) reduction(+ : total)
    for (long task = 0; task < tasks; task++) {
        long sum = 0;
        for (long i = 0; i < width; i++) sum += rows[task * width + i];
        sums[task] = sum;
        if (task % 2 == 0) {
            while (!sums[task + 1]) sched_yield();
            total += sum ^ sums[task + 1];
        }
    }
    printf("%ld\n", total);
}
