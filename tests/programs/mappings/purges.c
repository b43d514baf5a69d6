// Rewritten loops on lines with holes. Threads own alternate pieces of every line, and purge pages of their own pieces
// while the others sweep, gather from and scatter to theirs. Usage: purges ROUNDS
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

typedef uint64_t u64;
#define LOOP __attribute__((noinline)) static

enum { THREADS = 4, PAGE = 512, PIECE = 32 * PAGE, PIECES = 256, OWN = PIECES * PIECE, ROWS = 1 << 15 };

static u64 *table, rounds;

static u64 mix(u64 x) { return (x ^ x >> 31) * 0xd6e8feb86659fd93 >> 11; }
static u64 *cell(u64 *first, u64 index) { return first + index / PIECE * PIECE * THREADS + index % PIECE; }

LOOP void fill(u64 *own, u64 key) {
    for (u64 piece = key % 3; piece < PIECES; piece += 3)
        for (u64 i = 0; i < PIECE; i++) cell(own, piece * PIECE)[i] = key + i;
}
LOOP u64 sweep(u64 *own) {
    u64 sum = 0;
    for (u64 piece = 0; piece < PIECES; piece++)
        for (u64 i = 0; i < PIECE; i++) sum += cell(own, piece * PIECE)[i] * (piece + 1);
    return sum;
}
LOOP u64 gather(u64 *own, u64 key) {
    u64 sum = 0;
    for (u64 row = 0; row < ROWS; row++) sum += *cell(own, mix(key + row) % OWN);
    return sum;
}
LOOP void scatter(u64 *own, u64 key) {
    for (u64 row = 0; row < ROWS; row++) *cell(own, mix(key + row) % OWN) = row;
}
LOOP void count(u64 *own, u64 key) {
    for (u64 row = 0; row < ROWS; row++) __atomic_fetch_add(cell(own, mix(key + row) % OWN), 1, __ATOMIC_RELAXED);
}

// What `MADV_FREE` leaves is undefined until it is written again.
static void purge(u64 *own, u64 key) {
    for (u64 i = 0; i < 24; i++) {
        u64 page = mix(key + i) % (OWN / PAGE), bytes = (1 + mix(~key + i) % (PIECE / PAGE - page % (PIECE / PAGE))) * PAGE * 8;
        u64 *start = cell(own, page * PAGE);
        if (madvise(start, bytes, i % 4 ? MADV_DONTNEED : MADV_FREE)) abort();
        if (i % 4 == 0) memset(start, (int)i, bytes);
    }
}

static void *work(void *thread) {
    u64 *own = table + (u64)thread * PIECE, sum = 0;
    for (u64 round = 0; round < rounds; round++) {
        u64 key = mix(round * THREADS + (u64)thread + 1);
        switch ((round + (u64)thread) % 5) {
        case 0: fill(own, key); break;
        case 1: scatter(own, key); break;
        case 2: sum = sum * 31 + gather(own, key); break;
        case 3: count(own, key); break;
        case 4: sum = sum * 31 + sweep(own);
        }
        purge(own, key);
    }
    return (void *)(sum + sweep(own));
}

int main(int count_of_words, char **words) {
    rounds = atol(words[1]);
    table = mmap(0, THREADS * OWN * sizeof *table, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    memset(table, 1, THREADS * OWN * sizeof *table);
    pthread_t threads[THREADS];
    for (u64 i = 0; i < THREADS; i++) pthread_create(&threads[i], 0, work, (void *)i);
    for (u64 i = 0; i < THREADS; i++) {
        void *sum;
        pthread_join(threads[i], &sum);
        printf("%016lx\n", (u64)sum);
    }

    // Such a small block is local.
    char *small = aligned_alloc(4096, 3 * 4096);
    madvise((char *)memset(small, 1, 3 * 4096) + 4096, 4096, MADV_DONTNEED);
    printf("%d %d %d\n", ((volatile char *)small)[4095], ((volatile char *)small)[4096], ((volatile char *)small)[8192]);
}
