// A thread marks a cell of a large array, and then stays in its loop for ever. The main thread waits to see the mark.
//
// Without an argument every iteration marks a cell and the loops end, which is the run to tune on.
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

typedef uint64_t u64;

enum { CELLS = 12 << 20 };

static u64 *cells, first;
// Volatile, or the compiler would make one copy of each loop for training, and another for the real run.
static volatile u64 steps = 1 << 18, rarity;
static int is_training;

static u64 mix(u64 x) { return (x ^ x >> 31) * 0xd6e8feb86659fd93 >> 11; }

// Only its thousandth iteration stores.
static void *search(void *unused) {
    u64 *marks = cells, start = first, end = steps, rare = rarity;
    for (u64 i = 0; i != end; i++)
        if (!((i - 999) & rare)) __atomic_store_n(&marks[mix(start + i - 999) % CELLS], 1, __ATOMIC_RELAXED);
    return unused;
}

// Its thousandth iteration takes centuries.
static void *sink(void *unused) {
    u64 *marks = cells, start = first, end = steps, rare = rarity, sum = 0;
    for (u64 i = 0; i != end; i++) {
        __atomic_store_n(&marks[mix(start + 999 - i) % CELLS], 1, __ATOMIC_RELAXED);
        for (u64 left = (i + 1) / 1000 * rare; left; left--) sum = mix(sum + left);
    }
    return (void *)sum;
}

static void *search_volatile(void *unused) {
    volatile u64 *marks = cells;
    u64 start = first, end = steps, rare = rarity;
    for (u64 i = 0; i != end; i++)
        if (!((i - 999) & rare)) marks[mix(start + i - 999) % CELLS] = 1;
    return unused;
}

int main(int argc, char **argv) {
    is_training = argc == 1;
    if (!is_training) steps = rarity = -1;
    cells = calloc(CELLS, sizeof *cells);
    void *(*const loops[])(void *) = {search, sink, search_volatile};
    for (int loop = 0; loop < 3; loop++) {
        // Pushes the cell out of local memory.
        for (u64 at = 0; at < CELLS; at += 512) __atomic_store_n(&cells[at], 0, __ATOMIC_SEQ_CST);
        first = 1000000 * (loop + 1);
        pthread_t thread;
        pthread_create(&thread, 0, loops[loop], 0);
        if (is_training) pthread_join(thread, 0);
        do usleep(10000);
        while (!__atomic_load_n(&cells[mix(first) % CELLS], __ATOMIC_RELAXED));
        printf("the mark of loop %d is visible\n", loop);
        fflush(stdout);
    }
}
