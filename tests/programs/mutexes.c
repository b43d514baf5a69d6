// Counters that each have a pthread mutex. Tuned loops lock them, a few very often, while another thread holds some for
// so long that those go to sleep, and uses them in ways that only the C library serves.

#define _GNU_SOURCE
#include <assert.h>
#include <errno.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

enum { THREADS = 3, HOT = 4, CHECKED_EVERY = 200000, LONG_HOLDS = 4 };

// At 56 bytes, the mutexes straddle sectors in every way.
struct counter {
    pthread_mutex_t mutex;
    uint64_t sum, count;
};

static struct counter *counters;
static size_t counter_count;
static atomic_uint working = THREADS;

static uint64_t mix(uint64_t x) { return (x ^ x >> 31) * 0xd6e8feb86659fd93 >> 11; }

static void *work(void *first) {
    errno = EDOM;
    for (size_t row = (size_t)first; row < counter_count; row += THREADS) {
        struct counter *counter = &counters[mix(mix(row)) % (row % 8 ? counter_count : HOT)];
        int locked = pthread_mutex_lock(&counter->mutex);
        counter->sum += row;
        counter->count++;
        int unlocked = pthread_mutex_unlock(&counter->mutex);
        assert(locked == 0 && unlocked == 0);
    }
    assert(errno == EDOM);
    working--;
    return NULL;
}

// Returns how much it has added to the counts.
static uint64_t meddle(void) {
    pthread_cond_t never = PTHREAD_COND_INITIALIZER;
    uint64_t turn = 0;
    for (; working; turn++) {
        struct counter *counter = &counters[turn % HOT];
        while (pthread_mutex_trylock(&counter->mutex)) {}
        assert(pthread_cond_timedwait(&never, &counter->mutex, &(struct timespec){0}) == ETIMEDOUT);
        uint64_t count = counter->count;
        nanosleep(&(struct timespec){.tv_nsec = turn < LONG_HOLDS ? 80000000 : 100000}, NULL);
        counter->count = count + 1;
        pthread_mutex_unlock(&counter->mutex);
        nanosleep(&(struct timespec){.tv_nsec = 30000000}, NULL);
    }
    return turn;
}

int main(int count, char **arguments) {
    assert(count == 2);
    counter_count = strtoul(arguments[1], NULL, 10);
    counters = calloc(counter_count, sizeof *counters);
    pthread_mutexattr_t checked;
    pthread_mutexattr_init(&checked);
    pthread_mutexattr_settype(&checked, PTHREAD_MUTEX_ERRORCHECK);
    for (size_t i = 0; i < counter_count; i++) pthread_mutex_init(&counters[i].mutex, (i + 1) % CHECKED_EVERY ? NULL : &checked);

    pthread_t threads[THREADS];
    for (size_t t = 0; t < THREADS; t++) pthread_create(&threads[t], NULL, work, (void *)t);
    uint64_t digest = 0, counted = -meddle();
    for (size_t t = 0; t < THREADS; t++) pthread_join(threads[t], NULL);

    for (size_t i = 0; i < counter_count; i++) {
        assert(pthread_mutex_destroy(&counters[i].mutex) == 0);
        digest = digest * 31 + counters[i].sum;
        counted += counters[i].count;
    }
    assert(counted == counter_count);
    printf("%016lx\n", digest);
}
