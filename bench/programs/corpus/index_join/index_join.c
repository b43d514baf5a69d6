// An index nested-loop join: each request finds its address range in a sorted table, by binary search.

#include "../../corpus/keys/keys.h"

enum { REQUESTS_PER_RANGE = 3, COUNTRIES = 200 };

typedef struct {
    uint64_t first, last;
    uint32_t country, network;
    double latitude;
} Range;

static int compare(const void *key, const void *element) {
    uint64_t address = *(const uint64_t *)key;
    const Range *range = element;
    return address < range->first ? -1 : address > range->last;
}

int main(int argc, char **argv) {
    Options options = init_job("index_join", argc, argv);
    size_t range_count = options.bytes / (sizeof(Range) + REQUESTS_PER_RANGE * (8 + 4 + 4));
    size_t request_count = range_count * REQUESTS_PER_RANGE;
    double clock = omp_get_wtime();

    Range *ranges = allocate(range_count, sizeof *ranges);
#pragma omp parallel for
    for (size_t i = 0; i < range_count; i++) {
        uint64_t bits = random_at(options.seed, 0, i);
        ranges[i] = (Range){i * 256, i * 256 + 128 + bits % 128, (bits >> 8) % COUNTRIES, bits >> 40, (bits >> 16) % 90};
    }
    uint64_t *address = allocate(request_count, sizeof *address);
    uint32_t *bytes = allocate(request_count, sizeof *bytes);
#pragma omp parallel for
    for (size_t i = 0; i < request_count; i++) {
        uint64_t bits = random_at(options.seed, 1, i);
        address[i] = skewed(random_at(options.seed, 2, i), range_count) * 256 + bits % 256;
        bytes[i] = (bits >> 32) % 50000;
    }
    report_phase("generate", lap(&clock));

    uint32_t *network = allocate(request_count, sizeof *network);
    uint64_t traffic[COUNTRIES] = {0};
#pragma omp parallel for reduction(+ : traffic[:COUNTRIES])
    for (size_t i = 0; i < request_count; i++) {
        const Range *range = bsearch(&address[i], ranges, range_count, sizeof *ranges, compare);
        if (!range) continue;
        network[i] = range->network;
        traffic[range->country] += bytes[i];
    }
    report_phase("join", lap(&clock));

    uint64_t digest = 0;
    for (size_t i = 0; i < request_count; i++) digest += digest_pair(i, network[i]);
    for (int country = 0; country < COUNTRIES; country += 20) printf("country %d bytes %" PRIu64 "\n", country, traffic[country]);
    printf("digest %016" PRIx64 "\n", digest);
    return 0;
}
