// Usage: batches THREADS BATCH_MS PAUSE_MS SECONDS. Updates 256 MiB at random, with new threads for each batch.
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

#define WORDS (32 << 20)

static uint64_t *table;
static int thread_count;
static double batch_end;

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static void *work(void *part) {
    for (uint64_t state = now() * 1e9; now() < batch_end;) {
        state = state * 6364136223846793005 + 1442695040888963407;
        table[(state >> 33) % (WORDS / thread_count) + (uintptr_t)part * (WORDS / thread_count)]++;
    }
    return NULL;
}

int main(int count, char **arguments) {
    thread_count = atoi(arguments[1]);
    table = malloc(WORDS * sizeof *table);
    for (uint64_t at = 0; at < WORDS; at++) table[at] = at * 0x9e3779b97f4a7c15;
    for (double end = now() + atoi(arguments[4]); now() < end; usleep(atoi(arguments[3]) * 1000)) {
        pthread_t threads[thread_count];
        batch_end = now() + atoi(arguments[2]) / 1e3;
        for (intptr_t part = 0; part < thread_count; part++) pthread_create(&threads[part], NULL, work, (void *)part);
        for (int part = 0; part < thread_count; part++) pthread_join(threads[part], NULL);
    }
}
