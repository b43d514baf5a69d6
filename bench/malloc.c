// The allocator's CPU cost for each malloc and free. Build it with clang and with farside-cc; run the second with
// `farside run` and a budget that holds it all (1GiB). usage: malloc THREADS
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

#define MAX_THREADS 64

typedef struct {
    const char *name;
    size_t min_bytes, max_bytes, live_blocks, pairs;
    int is_random; // Whether blocks are replaced in a random order, or all allocated and then all freed.
} Pattern;

static const Pattern PATTERNS[] = {
    {"one 32 B temporary", 32, 32, 1, 20000000, 0},
    {"one 16 KiB temporary", 16384, 16384, 1, 5000000, 0},
    {"one 256 KiB temporary", 262144, 262144, 1, 1000000, 0},
    {"2M nodes, built then freed", 32, 32, 2000000, 10000000, 0},
    {"100k blocks of 16-512 B, random", 16, 512, 100000, 5000000, 1},
};

static void *run(void *argument) {
    const Pattern *pattern = argument;
    void *volatile *blocks = calloc(pattern->live_blocks, sizeof *blocks);
    uint64_t random = 1;
    for (size_t done = 0; done < pattern->pairs; done += pattern->live_blocks) {
        for (size_t i = 0; i < pattern->live_blocks; i++) {
            size_t slot = i, bytes = pattern->min_bytes;
            if (pattern->is_random) {
                random = random * 6364136223846793005u + 1442695040888963407u;
                slot = (random >> 33) % pattern->live_blocks;
                bytes += (random >> 16) % (pattern->max_bytes - bytes + 1);
                free(blocks[slot]);
            }
            *(volatile char *)(blocks[slot] = malloc(bytes)) = 1;
        }
        for (size_t i = 0; !pattern->is_random && i < pattern->live_blocks; i++) free(blocks[i]);
    }
    return NULL;
}

int main(int argc, char **argv) {
    int count = argc == 2 ? atoi(argv[1]) : 0;
    if (count < 1 || count > MAX_THREADS) return fputs("usage: malloc THREADS\n", stderr), 2;
    for (const Pattern *pattern = PATTERNS; pattern < PATTERNS + sizeof PATTERNS / sizeof *PATTERNS; pattern++) {
        pthread_t threads[MAX_THREADS];
        clock_t start = clock();
        for (int i = 0; i < count; i++) pthread_create(&threads[i], NULL, run, (void *)pattern);
        for (int i = 0; i < count; i++) pthread_join(threads[i], NULL);
        double ns = 1e9 * (double)(clock() - start) / CLOCKS_PER_SEC;
        printf("%-34s %7.1f ns\n", pattern->name, ns / (double)(pattern->pairs * count));
    }
}
