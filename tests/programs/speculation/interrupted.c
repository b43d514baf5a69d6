// Threads are ended in the middle of a loop, by a handler's jump or by cancellation, while they are being profiled.
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { THREADS = 64, CELLS = 1 << 20 };

static volatile long *cells, started;
static _Thread_local sigjmp_buf escape;

static void jump(int signal) { siglongjmp(escape, 1); }

static void *count(void *unused) {
    pthread_setcanceltype(PTHREAD_CANCEL_ASYNCHRONOUS, 0);
    if (sigsetjmp(escape, 1)) return 0;
    started++;
    for (unsigned long i = 0;; i++) cells[i * 7919 % CELLS]++;
}

int main(void) {
    pthread_t threads[THREADS];
    cells = calloc(CELLS, sizeof *cells);
    signal(SIGUSR1, jump);
    for (int i = 0; i < THREADS; i++) {
        pthread_create(&threads[i], 0, count, 0);
        while (started <= i) usleep(10);
        i % 2 ? pthread_kill(threads[i], SIGUSR1) : pthread_cancel(threads[i]);
        pthread_join(threads[i], 0);
    }
    puts("ended");
}
