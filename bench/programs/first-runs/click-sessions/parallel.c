#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>

#include "clicks.h"

typedef struct {
    pthread_t thread;
    Task *task;
    void *context;
    size_t part, parts;
} Worker;

static void *work(void *argument) {
    Worker *worker = argument;
    worker->task(worker->context, worker->part, worker->parts);
    return NULL;
}

void run_parallel(Task *task, void *context, size_t parts) {
    Worker *workers = xcalloc(parts, sizeof *workers);
    for (size_t i = 0; i < parts; i++) {
        workers[i] = (Worker){.task = task, .context = context, .part = i, .parts = parts};
        if (pthread_create(&workers[i].thread, NULL, work, &workers[i])) {
            fputs("cannot start a thread\n", stderr);
            exit(1);
        }
    }
    for (size_t i = 0; i < parts; i++) pthread_join(workers[i].thread, NULL);
    free(workers);
}
