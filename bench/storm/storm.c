// An eviction storm: a section that fills local memory ends, all of it dirty, and the next phase needs its space.
//
//   storm SECTION_MB THREADS live|freed
//
// The next phase scores a table three times over. The table is a quarter larger than the section, so it never fits. The
// program prints the bytes scored in each tenth of a second and its longest pause, and checks every answer.
#include <pthread.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { BLOCK_WORDS = 32768, PASSES = 3, MAX_THREADS = 64, MAX_TICKS = 36000 };
static const double TICK_SECONDS = 0.1;

static size_t threads, section_words, table_words; // each thread's share
static uint64_t *table, *section;
static double phase_start;
static _Atomic uint64_t tick_bytes[MAX_TICKS];

static struct worker {
    pthread_t thread;
    size_t index;
    uint64_t expected, score, wrong_words;
    double longest_seconds, finished_seconds;
} workers[MAX_THREADS];

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec * 1e-9;
}

static uint64_t mix(uint64_t x) {
    x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9u;
    x = (x ^ x >> 27) * 0x94d049bb133111ebu;
    return x ^ x >> 31;
}

static uint64_t score(uint64_t word) { return mix(mix(mix(mix(word)))); }

static void *fill_table(void *argument) {
    struct worker *worker = argument;
    uint64_t *words = table, expected = 0;
    for (size_t i = worker->index * table_words, end = i + table_words; i < end; i++) {
        expected += score(words[i] = mix(i));
    }
    worker->expected = PASSES * expected;
    return NULL;
}

// Library code, so that no hint cleans the section while it is being written.
static void *fill_section(void *argument) {
    struct worker *worker = argument;
    void *(*volatile fill)(void *, int, size_t) = memset;
    fill(section + worker->index * section_words, 0x5a, section_words * 8);
    return NULL;
}

static void *score_table(void *argument) {
    struct worker *worker = argument;
    const uint64_t *words = table + worker->index * table_words;
    double before = now();
    for (size_t done = 0; done < PASSES * table_words; done += BLOCK_WORDS) {
        uint64_t sum = 0;
        for (size_t i = done % table_words, end = i + BLOCK_WORDS; i < end; i++) sum += score(words[i]);
        worker->score += sum;
        double after = now();
        if (after - before > worker->longest_seconds) worker->longest_seconds = after - before;
        size_t tick = (after - phase_start) / TICK_SECONDS;
        if (tick < MAX_TICKS) tick_bytes[tick] += BLOCK_WORDS * 8;
        before = after;
    }
    worker->finished_seconds = before - phase_start;
    return NULL;
}

static void *check_section(void *argument) {
    struct worker *worker = argument;
    uint64_t *words = section + worker->index * section_words, wrong = 0;
    for (size_t i = 0, end = section_words; i < end; i++) wrong += words[i] != 0x5a5a5a5a5a5a5a5au;
    worker->wrong_words = wrong;
    return NULL;
}

static void in_parallel(void *(*work)(void *)) {
    for (size_t t = 0; t < threads; t++) pthread_create(&workers[t].thread, NULL, work, &workers[t]);
    for (size_t t = 0; t < threads; t++) pthread_join(workers[t].thread, NULL);
}

int main(int count, char **arguments) {
    if (count != 4 || (threads = atoi(arguments[2])) < 1 || threads > MAX_THREADS) {
        return fputs("usage: storm SECTION_MB THREADS live|freed\n", stderr), 2;
    }
    int freed = !strcmp(arguments[3], "freed");
    section_words = ((size_t)atoi(arguments[1]) << 20) / 8 / threads;
    table_words = section_words * 5 / 4 / BLOCK_WORDS * BLOCK_WORDS;
    for (size_t t = 0; t < threads; t++) workers[t].index = t;
    table = malloc(threads * table_words * 8);
    section = malloc(threads * section_words * 8);
    if (!table || !section) return perror("malloc"), 1;

    in_parallel(fill_table);
    in_parallel(fill_section);
    if (freed) free(section);
    phase_start = now();
    in_parallel(score_table);
    if (!freed) in_parallel(check_section);

    double longest = 0, first_finished = 1e9;
    for (size_t t = 0; t < threads; t++) {
        if (workers[t].score != workers[t].expected || workers[t].wrong_words) return fputs("WRONG\n", stderr), 1;
        if (workers[t].longest_seconds > longest) longest = workers[t].longest_seconds;
        if (workers[t].finished_seconds < first_finished) first_finished = workers[t].finished_seconds;
    }
    // Only the ticks in which every thread still had work.
    printf("{\"longest_pause_seconds\": %f, \"tick_seconds\": %f, \"tick_bytes\": [0", longest, TICK_SECONDS);
    for (size_t tick = 0; tick < MAX_TICKS && (tick + 1) * TICK_SECONDS <= first_finished; tick++) {
        printf(", %llu", (unsigned long long)tick_bytes[tick]);
    }
    puts("]}");
}
