// Threads begin at one moment to follow chains through a large table. The first also counts the ticks of a timer, each of which
// is set by the handler of the last, and prints that count to standard error.
//
//   crowd MIB THREADS WALKS HOPS TICK_MICROSECONDS

#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/time.h>

static uint64_t *nodes;
static size_t count, walks, hops;
static pthread_barrier_t all;
static struct itimerval timer;
static volatile long ticks;

static void tick(int signal) {
    ticks++;
    setitimer(ITIMER_REAL, &timer, 0);
}

static uint64_t mix(uint64_t x) {
    x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
    return (x ^ (x >> 27)) * 0x94d049bb133111eb;
}

__attribute__((noinline)) static void hop(uint64_t *recent, size_t step) {
    recent[(step + 1) % 16] += nodes[mix(recent[step % 16] + recent[(step + 5) % 16]) % count];
}

static void *walk_all(void *first) {
    uint64_t total = 0, recent[16];
    pthread_barrier_wait(&all);
    for (size_t walk = (size_t)first; walk < (size_t)first + walks; walk++) {
        for (int at = 0; at < 16; at++) recent[at] = mix(16 * walk + at);
        for (size_t step = 0; step < hops; step++) hop(recent, step);
        total += recent[hops % 16];
    }
    pthread_barrier_wait(&all);
    return (void *)total;
}

int main(int argc, char **argv) {
    size_t threads = atoi(argv[2]);
    count = ((size_t)atoi(argv[1]) << 20) / sizeof *nodes, walks = atoi(argv[3]), hops = atoi(argv[4]);
    nodes = malloc(count * sizeof *nodes);
    for (size_t at = 0; at < count; at++) nodes[at] = mix(at);
    // No plan serves the C library, so this fills the budget with mapped lines.
    explicit_bzero(malloc(threads << 21), threads << 21);

    pthread_t others[threads];
    pthread_barrier_init(&all, 0, threads);
    for (size_t one = 1; one < threads; one++) pthread_create(&others[one], 0, walk_all, (void *)(one * walks));
    timer.it_value.tv_usec = atoi(argv[5]);
    signal(SIGALRM, tick);
    tick(0);
    uint64_t total = (uint64_t)walk_all(0);
    for (size_t one = 1; one < threads; one++) {
        void *part;
        pthread_join(others[one], &part);
        total += (uint64_t)part;
    }
    printf("%lu\n", total);
    fprintf(stderr, "ticks %ld\n", ticks);
}
