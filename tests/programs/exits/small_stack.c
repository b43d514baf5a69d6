// A watchdog exits, which is slow. The main thread goes on to commit its result.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "../slow_exit.h"

static volatile int has_given_up;

static void *watch(void *unused) {
    has_given_up = 1;
    _exit(0);
}

int main(void) {
    volatile char *table = memset(malloc(96 << 20), 1, 96 << 20);
    if (!fork_and_slow_the_exit()) _exit(table[0] - 1);
    pthread_attr_t small;
    pthread_attr_init(&small), pthread_attr_setstacksize(&small, 64 << 10);
    pthread_create(&(pthread_t){0}, &small, watch, NULL);
    while (!has_given_up) usleep(1000);
    for (int turn = 0; turn < 200; turn++) usleep(1000);
    dprintf(1, "committed\n"), pause();
}
