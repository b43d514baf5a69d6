// Many threads each update their own bytes all over one array.
//
// crowd MIB THREADS [hog]
//
// It prints "ready" once all threads have made half their updates, goes on after a line of input or its end, and prints a
// checksum. With "hog" it first opens files until it can open no more.
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static size_t bytes, threads;
static uint8_t *table;
static pthread_barrier_t halfway;

__attribute__((noinline)) static void update(size_t me, size_t from, size_t to) {
    size_t stride = threads, rows = bytes / threads;
    uint8_t *cells = table;
    for (size_t i = from; i < to; i++) cells[(i * 0x9e3779b97f4a7c15u >> 20) % rows * stride + me] += i;
}

static void *work(void *me) {
    size_t updates = bytes / threads / 512;
    update((size_t)me, 0, updates / 2);
    pthread_barrier_wait(&halfway);
    pthread_barrier_wait(&halfway);
    update((size_t)me, updates / 2, updates);
    return NULL;
}

int main(int argc, char **argv) {
    static pthread_t ids[1024];
    bytes = (size_t)atoi(argv[1]) << 20, threads = atoi(argv[2]);
    while (argc > 3 && dup(0) >= 0) {}

    uint64_t *words = malloc(bytes), sum = 0;
    if (!words) return 1;
    for (size_t i = 0; i < bytes / 8; i++) words[i] = i;
    table = (uint8_t *)words;
    pthread_barrier_init(&halfway, NULL, threads + 1);
    for (size_t i = 0; i < threads; i++) pthread_create(&ids[i], NULL, work, (void *)i);
    pthread_barrier_wait(&halfway);
    puts("ready");
    fflush(stdout);
    getchar();
    pthread_barrier_wait(&halfway);
    for (size_t i = 0; i < threads; i++) pthread_join(ids[i], NULL);

    for (size_t i = 0; i < bytes / 8; i++) sum = sum * 31 + words[i];
    printf("%lx\n", sum);
}
