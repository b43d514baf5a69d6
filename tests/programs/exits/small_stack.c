// A watchdog exits while a forked child is at work. The main thread goes on to commit its result.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static volatile int has_given_up;

static void *watch(void *unused) {
    has_given_up = 1;
    _exit(0);
}

int main(void) {
    volatile char *table = memset(malloc(96 << 20), 1, 96 << 20);
    volatile int *has_committed = mmap(NULL, 1, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    pid_t job = getpid();
    if (!fork()) {
        while (getppid() == job && !*has_committed) {}
        _exit(table[0] - 1);
    }
    pthread_attr_t small;
    pthread_attr_init(&small), pthread_attr_setstacksize(&small, 64 << 10);
    pthread_create(&(pthread_t){0}, &small, watch, NULL);
    while (!has_given_up) usleep(1000);
    for (int turn = 0; turn < 200; turn++) usleep(1000);
    dprintf(1, "committed\n"), *has_committed = 1, pause();
}
