// Two threads take turns to run one fiber, which adds to the tally of whichever is running it.
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <ucontext.h>

#ifdef ACCESSOR
static _Thread_local long tally;

// The stock compiler does not inline it: it has a file of its own, or is LARGE or WEAK, or nothing is optimised.
#ifdef WEAK
__attribute__((weak))
#endif
long *own_tally(void) {
#ifdef LARGE
    volatile int spent = 0;
#pragma unroll
    for (int i = 0; i < 60; i++) spent += i;
#endif
    return &tally;
}
#endif

#ifdef FIBER
long *own_tally(void);
__attribute__((noinline)) void count(long *tally, long amount) { *tally += amount; }

static ucontext_t fiber, scheduler;
static sem_t turn[2];
static long steps, *amounts;
static char stack[1 << 20];

static void work(void) {
    for (long i = 0; i < steps; i++) count(own_tally(), amounts[i]), swapcontext(&fiber, &scheduler);
}

static void *serve(void *argument) {
    long self = (long)argument;
    for (long i = 0; i < steps / 2; i++) sem_wait(&turn[self]), swapcontext(&scheduler, &fiber), sem_post(&turn[!self]);
    return (void *)*own_tally();
}

int main(int argc, char **argv) {
    steps = atol(argv[1]), amounts = malloc(8 << 20);
    for (long i = 0; i < 1 << 20; i++) amounts[i] = 1;
    getcontext(&fiber);
    fiber.uc_stack = (stack_t){.ss_sp = stack, .ss_size = sizeof stack};
    makecontext(&fiber, work, 0);
    sem_init(&turn[0], 0, 1), sem_init(&turn[1], 0, 0);
    pthread_t other;
    pthread_create(&other, 0, serve, (void *)1);
    void *first = serve(0), *second;
    pthread_join(other, &second);
    printf("%ld %ld\n", (long)first, (long)second);
}
#endif
