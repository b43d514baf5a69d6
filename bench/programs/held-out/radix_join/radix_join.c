// A radix hash join: two passes partition both relations, then each pair of partitions is joined in cache.

#include "../../corpus/keys/keys.h"

enum { PASS_BITS = 7, FANOUT = 1 << PASS_BITS, FACTS_PER_DIMENSION = 3, DAYS = 2 };

typedef struct {
    uint64_t key;
    uint64_t payload;
} Tuple;

// Partition p is tuples[starts[p]] up to tuples[starts[p + 1]].
typedef struct {
    Tuple *tuples;
    size_t count;
    size_t starts[FANOUT * FANOUT + 1];
} Relation;

// Both relations, and a scratch copy of the larger one.
static const size_t BYTES_PER_DIMENSION = (1 + 2 * FACTS_PER_DIMENSION) * sizeof(Tuple);

static size_t digit(uint64_t key, int pass) {
    return mix(key) >> (64 - PASS_BITS * (pass + 1)) & (FANOUT - 1);
}

// Each thread counts and then scatters its own share of the input.
static void first_pass(const Tuple *in, Tuple *out, size_t count, size_t starts[FANOUT + 1]) {
    size_t(*cursors)[FANOUT] = allocate(omp_get_max_threads(), sizeof *cursors);
#pragma omp parallel
    {
        size_t *mine = cursors[omp_get_thread_num()];
#pragma omp for schedule(static)
        for (size_t i = 0; i < count; i++) mine[digit(in[i].key, 0)]++;
#pragma omp single
        {
            size_t total = 0;
            for (int p = 0; p < FANOUT; p++) {
                starts[p] = total;
                for (int t = 0; t < omp_get_num_threads(); t++) {
                    size_t size = cursors[t][p];
                    cursors[t][p] = total;
                    total += size;
                }
            }
            starts[FANOUT] = total;
        }
#pragma omp for schedule(static)
        for (size_t i = 0; i < count; i++) out[mine[digit(in[i].key, 0)]++] = in[i];
    }
    free(cursors);
}

static void second_pass(const Tuple *in, Tuple *out, size_t begin, size_t end, size_t starts[FANOUT]) {
    size_t cursors[FANOUT] = {0};
    for (size_t i = begin; i < end; i++) cursors[digit(in[i].key, 1)]++;
    size_t total = begin;
    for (int p = 0; p < FANOUT; p++) {
        starts[p] = total;
        total += cursors[p];
        cursors[p] = starts[p];
    }
    for (size_t i = begin; i < end; i++) out[cursors[digit(in[i].key, 1)]++] = in[i];
}

static void partition(Relation *relation) {
    Tuple *scratch = allocate(relation->count, sizeof *scratch);
    size_t coarse[FANOUT + 1];
    first_pass(relation->tuples, scratch, relation->count, coarse);
#pragma omp parallel for schedule(dynamic)
    for (int p = 0; p < FANOUT; p++)
        second_pass(scratch, relation->tuples, coarse[p], coarse[p + 1], &relation->starts[p * FANOUT]);
    relation->starts[FANOUT * FANOUT] = relation->count;
    free(scratch);
}

// Bucket chaining over positions, which count from 1 so that 0 ends a chain.
static size_t join_partition(const Tuple *build, size_t build_count, const Tuple *probe, size_t probe_count,
                             uint64_t *digest) {
    size_t bucket_count = 1;
    while (bucket_count < build_count) bucket_count *= 2;
    uint32_t *heads = allocate(bucket_count, sizeof *heads);
    uint32_t *next = allocate(build_count, sizeof *next);
    for (size_t i = 0; i < build_count; i++) {
        size_t bucket = mix(build[i].key) & (bucket_count - 1);
        next[i] = heads[bucket];
        heads[bucket] = (uint32_t)i + 1;
    }
    size_t matches = 0;
    for (size_t i = 0; i < probe_count; i++) {
        for (uint32_t hit = heads[mix(probe[i].key) & (bucket_count - 1)]; hit; hit = next[hit - 1]) {
            if (build[hit - 1].key != probe[i].key) continue;
            *digest += digest_pair(build[hit - 1].payload, probe[i].payload);
            matches++;
        }
    }
    free(next);
    free(heads);
    return matches;
}

static Relation *new_relation(size_t count) {
    Relation *relation = allocate(1, sizeof *relation);
    relation->tuples = allocate(count, sizeof(Tuple));
    relation->count = count;
    return relation;
}

static void join(const Relation *dimension, const Relation *facts) {
    size_t matches = 0;
    uint64_t digest = 0;
#pragma omp parallel for schedule(dynamic, 4) reduction(+ : matches, digest)
    for (int p = 0; p < FANOUT * FANOUT; p++) {
        const size_t *build = &dimension->starts[p], *probe = &facts->starts[p];
        matches += join_partition(dimension->tuples + build[0], build[1] - build[0], facts->tuples + probe[0],
                                  probe[1] - probe[0], &digest);
    }
    printf("matches %zu digest %016" PRIx64 "\n", matches, digest);
}

int main(int argc, char **argv) {
    Options options = init_job("radix_join", argc, argv);
    double clock = omp_get_wtime();

    Relation *dimension = new_relation(options.bytes / BYTES_PER_DIMENSION);
#pragma omp parallel for
    for (size_t i = 0; i < dimension->count; i++) dimension->tuples[i] = (Tuple){random_at(options.seed, 0, i), i};
    double generating = lap(&clock);
    partition(dimension);
    double partitioning = lap(&clock), joining = 0;

    Relation *facts = new_relation(dimension->count * FACTS_PER_DIMENSION);
    for (int day = 1; day <= DAYS; day++) {
#pragma omp parallel for
        for (size_t i = 0; i < facts->count; i++) {
            uint64_t row = skewed(random_at(options.seed, day, i), dimension->count);
            facts->tuples[i] = (Tuple){random_at(options.seed, 0, row), i};
        }
        generating += lap(&clock);
        partition(facts);
        partitioning += lap(&clock);
        join(dimension, facts);
        joining += lap(&clock);
    }
    report_phase("generate", generating);
    report_phase("partition", partitioning);
    report_phase("join", joining);
    return 0;
}
