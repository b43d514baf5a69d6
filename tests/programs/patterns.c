// One loop for each access pattern. A comment "plan: KIND" says which section must serve the access on its line.

#include <inttypes.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>

#define KERNEL __attribute__((noinline)) static

enum { ROWS = 1 << 20, BINS = 256, BLOCK = 4096 };

typedef struct {
    uint64_t key, amount, padding[6];
} Row;

static uint64_t mix(uint64_t x) {
    x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
    x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
    return x ^ (x >> 31);
}

// Every allocation goes through this, and yet each must be a site of its own.
KERNEL void *allocate(size_t bytes) {
    void *memory = calloc(1, bytes);
    if (!memory) abort();
    return memory;
}

KERNEL void fill(uint64_t *keys) {
    for (size_t i = 0; i < ROWS; i++) keys[i] = mix(i); // plan: combining
}

KERNEL void partition(const uint64_t *in, uint64_t *out) {
    size_t ends[BINS] = {0};
    for (size_t i = 0; i < ROWS; i++) {
        uint64_t key = in[i]; // plan: stream
        size_t bin = key % BINS;
        if (ends[bin] < ROWS / BINS) out[bin * (ROWS / BINS) + ends[bin]++] = key; // plan: combining
    }
}

KERNEL void charge(Row *rows) {
    for (size_t i = 0; i < ROWS; i++) rows[i].amount += i; // plan: fields
}

KERNEL void double_in_place(uint64_t *keys) {
    for (size_t i = 0; i < ROWS; i++) keys[i] *= 2; // plan: tile
}

KERNEL void count_by_block(uint64_t *counts) {
    for (size_t i = 0; i < ROWS; i++) counts[i / BLOCK * BLOCK + mix(i) % BLOCK]++; // plan: tile
}

KERNEL uint64_t look_up(const Row *rows) {
    uint64_t sum = 0;
    for (size_t i = 0; i < ROWS; i++) sum += rows[mix(i) % ROWS].amount; // plan: gather
    return sum;
}

KERNEL void shuffle(uint64_t *out) {
    for (size_t i = 0; i < ROWS; i++) out[mix(i) % ROWS] = i; // plan: scatter
}

KERNEL void publish(_Atomic uint64_t *out, _Atomic size_t *counts) {
    for (size_t i = 0; i < ROWS; i++) {
        size_t earlier = atomic_fetch_add_explicit(&counts[mix(i) % ROWS], 1, memory_order_acquire); // plan: shared
        atomic_store_explicit(&out[mix(i + earlier) % ROWS], i, memory_order_relaxed); // plan: scatter
    }
}

// This one may be waiting for another thread to answer its store, so the store must not wait too.
KERNEL void publish_until_told(_Atomic uint64_t *out, _Atomic uint64_t *stop) {
    for (size_t i = 0; i < ROWS && !atomic_load_explicit(stop, memory_order_relaxed); i++)
        atomic_store_explicit(&out[mix(i) % ROWS], i, memory_order_relaxed); // plan: tile
}

KERNEL uint64_t amount_of(const Row *rows, size_t row) {
    return rows[row].amount; // plan: none
}

int main(void) {
    uint64_t *first = allocate(ROWS * sizeof *first); // site
    uint64_t *second = allocate(ROWS * sizeof *second); // site
    Row *rows = allocate(ROWS * sizeof *rows); // site
    static _Atomic uint64_t stop;

    fill(first);
    partition(first, second);
    partition(second, first);
    charge(rows);
    double_in_place(first);
    count_by_block(second);
    shuffle(first);
    publish((_Atomic uint64_t *)first, (_Atomic size_t *)second);
    publish_until_told((_Atomic uint64_t *)first, &stop);
    if (getenv("STOP")) stop = 1;
    uint64_t sum = look_up(rows) + first[1] + second[2];
    for (size_t i = 0; i < ROWS; i++) sum += amount_of(rows, mix(i) % ROWS);
    printf("%" PRIu64 "\n", sum);
}
