// A join whose keys may be skewed, against a table in partitions of 32 MiB.
//
//   skewed_join PARTITIONS [even|key|range MILLIONS_OF_PROBES]...
//
// It builds the table, and probes it once for each skew named. With skew, 30% of the probes are for one key, or for keys
// all over one partition, which is another each time. It checks every row that it finds, and prints how long each step took.
#include <omp.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { ROW_WORDS = 7, PARTITION_ROWS = 1 << 19, HOT_PERCENT = 30 };

// As in a chained hash table, a key leads to one row, and that to the row which has its words.
struct row {
    uint64_t next;
    uint64_t words[ROW_WORDS];
};

struct range {
    uint64_t first, count;
};

static uint64_t mix(uint64_t x) {
    x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9u;
    x = (x ^ x >> 27) * 0x94d049bb133111ebu;
    return x ^ x >> 31;
}

static struct row **build(size_t partition_count) {
    struct row **partitions = malloc(partition_count * sizeof *partitions);
#pragma omp parallel for
    for (size_t partition = 0; partition < partition_count; partition++) {
        struct row *rows = partitions[partition] = malloc(PARTITION_ROWS * sizeof *rows);
        if (!rows) perror("skewed_join"), exit(1);
        for (size_t row = 0; row < PARTITION_ROWS; row++) {
            size_t other = rows[row].next = row ^ (mix(partition) % PARTITION_ROWS);
            for (int word = 0; word < ROW_WORDS; word++) rows[row].words[word] = mix(partition * PARTITION_ROWS + other) + word;
        }
    }
    return partitions;
}

// Returns how many words were wrong.
static uint64_t probe(struct row **partitions, uint64_t probes, struct range all, struct range hot) {
    uint64_t wrong = 0;
#pragma omp parallel for reduction(+ : wrong)
    for (uint64_t index = 0; index < probes; index++) {
        uint64_t hash = mix(index);
        struct range keys = (uint32_t)hash % 100 < HOT_PERCENT ? hot : all;
        uint64_t key = keys.first + ((hash >> 32) * keys.count >> 32);
        const struct row *rows = partitions[key / PARTITION_ROWS], *row = &rows[rows[key % PARTITION_ROWS].next];
        for (int word = 0; word < ROW_WORDS; word++) wrong += row->words[word] != mix(key) + word;
    }
    return wrong;
}

static void lap(double *start) {
    double now = omp_get_wtime();
    printf("%.3f\n", now - *start);
    fflush(stdout);
    *start = now;
}

int main(int argc, char **argv) {
    if (argc % 2 || atoi(argv[1]) < argc) return fputs("usage: skewed_join PARTITIONS [even|key|range MILLIONS_OF_PROBES]...\n", stderr), 2;
    uint64_t partition_count = atoi(argv[1]), keys = partition_count * PARTITION_ROWS;
    double start = omp_get_wtime();
    struct row **partitions = build(partition_count);
    lap(&start);
    for (int step = 2; step < argc; step += 2) {
        struct range hot = {(uint64_t)step * PARTITION_ROWS, strcmp(argv[step], "key") ? PARTITION_ROWS : 1}, all = {0, keys};
        uint64_t probes = atof(argv[step + 1]) * 1e6;
        if (probe(partitions, probes, all, strcmp(argv[step], "even") ? hot : all)) return fputs("WRONG DATA\n", stderr), 1;
        lap(&start);
    }
}
