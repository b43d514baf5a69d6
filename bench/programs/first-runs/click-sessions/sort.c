/* Parallel least-significant-digit radix sort. */
#include <stdlib.h>

#include "clicks.h"

enum { TIME_BITS = 20, DIGIT_BITS = 11, BUCKETS = 1 << DIGIT_BITS };

typedef struct {
    Click *from, *to;
    size_t count;
    unsigned shift;
    size_t (*offsets)[BUCKETS]; /* one histogram for each thread */
} Pass;

static size_t digit(const Click *click, unsigned shift) {
    return (((uint64_t)click->visitor << TIME_BITS | click->time) >> shift) % BUCKETS;
}

static void count_digits(void *context, size_t part, size_t parts) {
    const Pass p = *(Pass *)context;
    for (size_t b = 0; b < BUCKETS; b++) p.offsets[part][b] = 0;
    for (size_t i = p.count * part / parts, end = p.count * (part + 1) / parts; i < end; i++)
        p.offsets[part][digit(&p.from[i], p.shift)]++;
}

static void scatter(void *context, size_t part, size_t parts) {
    const Pass p = *(Pass *)context;
    for (size_t i = p.count * part / parts, end = p.count * (part + 1) / parts; i < end; i++)
        p.to[p.offsets[part][digit(&p.from[i], p.shift)]++] = p.from[i];
}

Click *sort_clicks(Click *clicks, size_t count, size_t visitors, size_t threads) {
    Pass p = {.from = clicks, .to = xcalloc(count, sizeof(Click)), .count = count};
    p.offsets = xcalloc(threads, sizeof *p.offsets);
    uint64_t largest_key = ((uint64_t)visitors << TIME_BITS) - 1;
    for (; largest_key >> p.shift; p.shift += DIGIT_BITS) {
        run_parallel(count_digits, &p, threads);
        size_t next = 0;
        for (size_t b = 0; b < BUCKETS; b++) {
            for (size_t t = 0; t < threads; t++) {
                size_t rows = p.offsets[t][b];
                p.offsets[t][b] = next;
                next += rows;
            }
        }
        run_parallel(scatter, &p, threads);
        Click *sorted = p.to;
        p.to = p.from;
        p.from = sorted;
    }
    free(p.offsets);
    free(p.to);
    return p.from;
}
