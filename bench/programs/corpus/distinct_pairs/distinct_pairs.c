// Counts each page's distinct visitors: partitions the visits by page, sorts each partition with qsort, and scans it.

#include "../../corpus/keys/keys.h"

enum { PARTITIONS = 512, VISITS_PER_PAGE = 30 };

typedef struct {
    uint32_t page, visitor;
    uint64_t time;
} Visit;

typedef struct {
    uint32_t visitors, visits;
    char title[56];
} Page;

static int compare(const void *left, const void *right) {
    const Visit *a = left, *b = right;
    if (a->page != b->page) return a->page < b->page ? -1 : 1;
    return (a->visitor > b->visitor) - (a->visitor < b->visitor);
}

int main(int argc, char **argv) {
    Options options = init_job("distinct_pairs", argc, argv);
    size_t page_count = options.bytes / (sizeof(Page) + 2 * VISITS_PER_PAGE * sizeof(Visit)), count = page_count * VISITS_PER_PAGE;
    double clock = omp_get_wtime();

    Visit *visits = allocate(count, sizeof *visits);
    Page *pages = allocate(page_count, sizeof *pages);
#pragma omp parallel for
    for (size_t i = 0; i < count; i++) {
        visits[i] = (Visit){(uint32_t)skewed(random_at(options.seed, 0, i), page_count), (uint32_t)skewed(random_at(options.seed, 1, i), 5000), i};
    }
#pragma omp parallel for
    for (size_t i = 0; i < page_count; i++) snprintf(pages[i].title, sizeof pages[i].title, "/articles/%zu", i);
    report_phase("generate", lap(&clock));

    size_t starts[PARTITIONS + 1] = {0}, next[PARTITIONS];
    for (size_t i = 0; i < count; i++) starts[mix(visits[i].page) % PARTITIONS + 1]++;
    for (int part = 0; part < PARTITIONS; part++) starts[part + 1] += next[part] = starts[part];
    Visit *dealt = allocate(count, sizeof *dealt);
    for (size_t i = 0; i < count; i++) dealt[next[mix(visits[i].page) % PARTITIONS]++] = visits[i];
    report_phase("partition", lap(&clock));

#pragma omp parallel for schedule(dynamic)
    for (int part = 0; part < PARTITIONS; part++) {
        qsort(dealt + starts[part], starts[part + 1] - starts[part], sizeof *dealt, compare);
        for (size_t i = starts[part]; i < starts[part + 1]; i++) {
            Page *page = &pages[dealt[i].page];
            page->visits++;
            if (i == starts[part] || compare(&dealt[i - 1], &dealt[i])) page->visitors++;
        }
    }
    report_phase("count", lap(&clock));

    uint64_t digest = 0;
    const Page *best = pages;
    for (size_t i = 0; i < page_count; i++) {
        digest += digest_pair(i, (uint64_t)pages[i].visits << 32 | pages[i].visitors);
        if (pages[i].visitors > best->visitors) best = &pages[i];
    }
    printf("%s %u\ndigest %016" PRIx64 "\n", best->title, best->visitors, digest);
    return 0;
}
