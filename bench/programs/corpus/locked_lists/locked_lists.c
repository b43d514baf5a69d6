// Turns a stream of citations round. Each paper has a mutex, and a list of those that cite it, which grows by realloc.

#include "../../corpus/keys/keys.h"

#include <pthread.h>

enum { CITATIONS_PER_PAPER = 12, BYTES_PER_PAPER = 236 };

typedef struct {
    uint32_t from, to;
} Citation;

typedef struct {
    pthread_mutex_t lock;
    uint32_t *citers;
    uint32_t count, capacity;
} Paper;

static void cite(Paper *paper, uint32_t citer) {
    pthread_mutex_lock(&paper->lock);
    if (paper->count == paper->capacity) {
        paper->capacity = paper->capacity ? 2 * paper->capacity : 4;
        paper->citers = realloc(paper->citers, paper->capacity * sizeof *paper->citers);
        if (!paper->citers) abort();
    }
    paper->citers[paper->count++] = citer;
    pthread_mutex_unlock(&paper->lock);
}

int main(int argc, char **argv) {
    Options options = init_job("locked_lists", argc, argv);
    size_t paper_count = options.bytes / BYTES_PER_PAPER, count = paper_count * CITATIONS_PER_PAPER;
    double clock = omp_get_wtime();

    Citation *citations = allocate(count, sizeof *citations);
#pragma omp parallel for
    for (size_t i = 0; i < count; i++) {
        uint32_t from = (uint32_t)below(random_at(options.seed, 0, i), paper_count);
        citations[i] = (Citation){from, (uint32_t)skewed(random_at(options.seed, 1, i), paper_count)};
    }
    Paper *papers = allocate(paper_count, sizeof *papers);
    for (size_t paper = 0; paper < paper_count; paper++) pthread_mutex_init(&papers[paper].lock, NULL);
    report_phase("generate", lap(&clock));

#pragma omp parallel for
    for (size_t i = 0; i < count; i++) cite(&papers[citations[i].to], citations[i].from);
    report_phase("build", lap(&clock));

    uint64_t uncited = 0, digest = 0;
#pragma omp parallel for schedule(dynamic, 4096) reduction(+ : uncited, digest)
    for (size_t paper = 0; paper < paper_count; paper++) {
        uint64_t influence = 0;
        for (uint32_t i = 0; i < papers[paper].count; i++) influence += papers[papers[paper].citers[i]].count;
        uncited += papers[paper].count == 0;
        digest += digest_pair(paper, influence);
    }
    report_phase("score", lap(&clock));
    printf("uncited %" PRIu64 "\ndigest %016" PRIx64 "\n", uncited, digest);
    return 0;
}
