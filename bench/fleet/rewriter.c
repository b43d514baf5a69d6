// A writer that times itself. It fills its heap with random words, then checks and rewrites every word in each of four sweeps.
//
//   rewriter --mb MB --threads THREADS --seed SEED
//
// For each piece of 4 MiB that takes over a tenth of a second, it prints `slow UNIX-TIME SECONDS` on standard error.
// A piece's time is an upper bound on its thread's stalls, and owes nothing to the runtime's own figures.
#include "../jobs/common/job.h"
#include <time.h>

enum { PIECE_WORDS = 1 << 19, SWEEPS = 4 };

static void note(double seconds) {
    if (seconds > 0.1) fprintf(stderr, "slow %ld %.3f\n", time(0), seconds);
}

int main(int argc, char **argv) {
    Options options = init_job("rewriter", argc, argv);
    const size_t pieces = options.bytes / 8 / PIECE_WORDS;
    const uint64_t seed = options.seed;
    uint64_t *heap = malloc(8 * pieces * PIECE_WORDS), wrong = 0;
    if (!heap) perror("rewriter"), exit(1);
    double clock = omp_get_wtime();

#pragma omp parallel for
    for (size_t index = 0; index < pieces * PIECE_WORDS; index++) heap[index] = random_at(seed, 0, index);
    report_phase("fill", lap(&clock));

    for (int sweep = 0; sweep < SWEEPS; sweep++) {
#pragma omp parallel for reduction(+ : wrong)
        for (size_t piece = 0; piece < pieces; piece++) {
            double began = omp_get_wtime();
            for (size_t index = piece * PIECE_WORDS; index < (piece + 1) * PIECE_WORDS; index++) {
                wrong += heap[index] != random_at(seed, sweep, index);
                heap[index] = random_at(seed, sweep + 1, index);
            }
            note(lap(&began));
        }
        report_phase("sweep", lap(&clock));
    }
    printf("%" PRIu64 " words were wrong\n", wrong);
    return wrong != 0;
}
