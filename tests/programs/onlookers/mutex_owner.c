// Locks random records, and counts those that glibc's mutex does not show as held by this thread.
#define _GNU_SOURCE
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

struct record { pthread_mutex_t mutex; uint64_t count, rest[2]; };

int main(int argc, char **argv) {
    size_t count = atol(argv[1]), unowned = 0;
    struct record *records = malloc(count * sizeof *records);
    for (size_t i = 0; i < count; i++) records[i] = (struct record){PTHREAD_MUTEX_INITIALIZER, i};
    int self = gettid();
    for (uint64_t i = 0, x = 1; i < count / 4; i++) {
        x = x * 6364136223846793005 + 1;
        struct record *record = &records[(x >> 32) % count];
        pthread_mutex_lock(&record->mutex);
        unowned += record->mutex.__data.__owner != self, record->count++;
        pthread_mutex_unlock(&record->mutex);
    }
    printf("%zu\n", unowned);
}
