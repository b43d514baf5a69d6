// A heap of any size whose bytes test lenders can regenerate: each word is a multiple of its own address.
//
//   BLOCK_KIB=N heap --mb MB --threads THREADS --seed SEED
//
// It allocates the heap in blocks of N KiB, a power of two, or else as one object. It fills all of it, updates an eighth, scans
// all, and probes one word for every 16 KiB at random. Every word that it reads is checked, so a stale or misplaced one shows.
#include "../jobs/common/job.h"

// As in crates/lender/src/storage/regenerating.rs.
static const uint64_t STEP = 0x9e3779b97f4a7c15;
enum { PIECE_WORDS = 1 << 23, UPDATED_DIVISOR = 8, WORDS_PER_PROBE = 2048 };

static inline uint64_t predicted(const uint64_t *word, uint64_t seed) { return ((uintptr_t)word / 8 + seed) * STEP; }

int main(int argc, char **argv) {
    Options options = init_job("heap", argc, argv);
    const char *block_kib = getenv("BLOCK_KIB");
    const size_t block_words = block_kib ? strtoull(block_kib, NULL, 10) * 128 : SIZE_MAX / 2 + 1;
    const int shift = __builtin_ctzll(block_words);
    // Threads take pieces, each of which lies in one block.
    const size_t piece_words = block_words < PIECE_WORDS ? block_words : PIECE_WORDS;
    const size_t pieces = options.bytes / 8 / piece_words, words = pieces * piece_words, updated = pieces / UPDATED_DIVISOR;
    const size_t count = (words - 1) / block_words + 1;
    const uint64_t seed = options.seed;
    uint64_t **blocks = malloc(count * sizeof *blocks), wrong = 0;
    double clock = omp_get_wtime();
#define WORD(index) (blocks[(index) >> shift] + ((index) & (block_words - 1)))

#pragma omp parallel for
    for (size_t block = 0; block < count; block++) {
        blocks[block] = malloc(8 * (count == 1 ? words : block_words));
        if (!blocks[block]) perror("heap"), exit(1);
    }
    report_phase("allocate", lap(&clock));

#pragma omp parallel for
    for (size_t piece = 0; piece < pieces; piece++) {
        uint64_t *word = WORD(piece * piece_words);
        for (size_t i = 0; i < piece_words; i++) word[i] = predicted(word + i, seed);
    }
    report_phase("fill", lap(&clock));

#pragma omp parallel for
    for (size_t piece = 0; piece < updated; piece++) {
        uint64_t *word = WORD(piece * piece_words);
        for (size_t i = 0; i < piece_words; i++) word[i] += STEP;
    }
    report_phase("update", lap(&clock));

#pragma omp parallel for reduction(+ : wrong)
    for (size_t piece = 0; piece < pieces; piece++) {
        const uint64_t *word = WORD(piece * piece_words);
        for (size_t i = 0; i < piece_words; i++) wrong += word[i] != predicted(word + i, seed + (piece < updated));
    }
    report_phase("scan", lap(&clock));

#pragma omp parallel for reduction(+ : wrong)
    for (size_t probe = 0; probe < words / WORDS_PER_PROBE; probe++) {
        size_t index = random_at(seed, 0, probe) % words;
        wrong += *WORD(index) != predicted(WORD(index), seed + (index < updated * piece_words));
    }
    report_phase("probe", lap(&clock));

    // The other half is left for the exit.
#pragma omp parallel for
    for (size_t block = 0; block < count / 2; block++) free(blocks[block]);
    report_phase("free", lap(&clock));

    printf("%zu words, %" PRIu64 " wrong\n", words, wrong);
    return wrong != 0;
}
