// A heap of any size in real bytes, which no lender can regenerate and no codec can shrink.
//
//   ledger --mb MB --threads THREADS --seed SEED
//
// It fills the heap, reads and then updates one word for every 16 KiB with a skew, and scans all. A word is a random number of its
// place, plus one step for each update. So the scan finds every word's count of updates, and those must add up to the ones made.
#include "../jobs/common/job.h"

static const uint64_t STEP = 0x9e3779b97f4a7c15, INVERSE_OF_STEP = 0xf1de83e19937733d;
enum { WORDS_PER_DRAW = 2048 };
enum { VALUES, WEIGHTS, PROBES, UPDATES, PLACES };

// Ranks of each length in bits are equally likely, as by Zipf's law, and the ranks lie scattered.
static inline size_t skewed(uint64_t seed, int stream, size_t draw, size_t count) {
    uint64_t bits = random_at(seed, stream, draw);
    return random_at(seed, PLACES, (bits >> 24) >> (bits & 0xffff) % 40) % count;
}

int main(int argc, char **argv) {
    Options options = init_job("ledger", argc, argv);
    // Each thread updates a part of its own.
    const size_t parts = omp_get_max_threads(), part_words = options.bytes / 8 / parts, words = parts * part_words;
    const size_t part_draws = part_words / WORDS_PER_DRAW;
    const uint64_t seed = options.seed;
    uint64_t *heap = malloc(8 * words), wrong = 0, made = 0, found = 0;
    if (!heap) perror("ledger"), exit(1);
    double clock = omp_get_wtime();

#pragma omp parallel for
    for (size_t index = 0; index < words; index++) heap[index] = random_at(seed, VALUES, index);
    report_phase("fill", lap(&clock));

#pragma omp parallel for reduction(+ : wrong)
    for (size_t draw = 0; draw < parts * part_draws; draw++) {
        size_t index = skewed(seed, PROBES, draw, words);
        wrong += heap[index] != random_at(seed, VALUES, index);
    }
    report_phase("probe", lap(&clock));

#pragma omp parallel for reduction(+ : made)
    for (size_t part = 0; part < parts; part++)
        for (size_t draw = part * part_draws; draw < (part + 1) * part_draws; draw++) {
            size_t index = part * part_words + skewed(seed, UPDATES, draw, part_words);
            heap[index] += STEP;
            made += random_at(seed, WEIGHTS, index);
        }
    report_phase("update", lap(&clock));

#pragma omp parallel for reduction(+ : wrong, found)
    for (size_t index = 0; index < words; index++) {
        uint64_t updates = (heap[index] - random_at(seed, VALUES, index)) * INVERSE_OF_STEP;
        wrong += updates > part_draws;
        found += updates * random_at(seed, WEIGHTS, index);
    }
    report_phase("scan", lap(&clock));

    printf("%zu words, %" PRIu64 " wrong; the updates %s\n", words, wrong, made == found ? "add up" : "DO NOT ADD UP");
    return wrong != 0 || made != found;
}
