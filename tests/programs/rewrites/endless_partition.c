// Threads look each row up in a table and deal the results into parts, over and over. Arguments: rows, parts, rounds.
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

enum { THREADS = 4 };
static size_t row_count, part_count, round_count;
static uint64_t *input, *output, *table;

static void *deal(void *number) {
    size_t own = row_count / THREADS, parts = part_count, room = own / parts, keys = row_count / 8;
    uint64_t *from = input + (size_t)number * own, *to = output + (size_t)number * own, *values = table;
    for (size_t round = 0; round < round_count; round++) {
        uint32_t *cursors = calloc(parts, sizeof *cursors);
        for (size_t i = 0; i < own; i++) {
            uint64_t row = from[i];
            size_t part = row % parts;
            uint32_t at = cursors[part];
            to[part * room + at] = row + values[(row >> 20) % keys];
            cursors[part] = at + 1 == room ? 0 : at + 1;
        }
        free(cursors);
    }
    return NULL;
}

int main(int argc, char **argv) {
    row_count = atol(argv[1]), part_count = atol(argv[2]), round_count = atol(argv[3]);
    input = calloc(row_count, 8), output = calloc(row_count, 8), table = calloc(row_count / 8, 8);
    if (!input || !output || !table) return 9;
    for (size_t i = 0; i < row_count; i++) {
        uint64_t mixed = (i + 1) * 0x9e3779b97f4a7c15;
        mixed = (mixed ^ mixed >> 30) * 0xbf58476d1ce4e5b9;
        input[i] = mixed ^ mixed >> 27;
    }
    for (size_t i = 0; i < row_count / 8; i++) table[i] = i;
    pthread_t threads[THREADS];
    for (size_t i = 0; i < THREADS; i++) pthread_create(&threads[i], NULL, deal, (void *)i);
    for (size_t i = 0; i < THREADS; i++) pthread_join(threads[i], NULL);
    uint64_t sum = 0;
    for (size_t i = 0; i < row_count; i++) sum = sum * 3 + output[i];
    printf("%lx\n", sum);
}
