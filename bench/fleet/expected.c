// Prints what `join` or `pagerank` of bench/jobs must print, with a sixteenth of their memory or less, on the stock toolchain.
//
//   cc -O2 -fopenmp expected.c -lm -o expected && ./expected join --mb 286000 --threads 8 --seed 1
//
// Their tables are functions of the seed and a row's number. So this draws each row when it needs it, and has no index and no graph.

#include "../jobs/common/job.h"
#include <math.h>
#include <sys/mman.h>

enum { BATCH = 64, TOP = 10 };

static void *zeroes(size_t bytes) {
    void *memory = mmap(0, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED) perror("expected"), exit(1);
    madvise(memory, bytes, MADV_HUGEPAGE);
    return memory;
}

static uint64_t below(uint64_t bits, uint64_t bound) { return (unsigned __int128)bits * bound >> 64; }

// The ten largest values, and a digest of all but the zeroes. No vertex has a rank of zero.
static void report(const char *key, const char *value, const uint64_t *values, size_t count) {
    size_t top[TOP + 1], found = 0;
    uint64_t digest = 0;
    for (size_t at = 0; at < count; at++) {
        if (!values[at]) continue;
        digest += mix(mix(at) ^ values[at]);
        size_t place = found;
        for (; place && values[top[place - 1]] < values[at]; place--) top[place] = top[place - 1];
        top[place] = at;
        found += found < TOP;
    }
    for (size_t place = 0; place < found; place++) printf("%s %zu %s %" PRIu64 "\n", key, top[place], value, values[top[place]]);
    printf("digest %016" PRIx64 "\n", digest);
}

static void join(Options options) {
    enum { CUSTOMER = 1, RATE, POPULARITY, PRICE, QUANTITY };
    size_t orders = options.bytes / 134, items = 5 * orders, customers = orders / 4;
    uint64_t *revenue = zeroes(customers * sizeof *revenue), seed = options.seed;
    double max_root = (float)pow(orders, 0.1);
#pragma omp parallel for schedule(dynamic, 4096)
    for (size_t first = 0; first < items; first += BATCH) {
        uint64_t *sum[BATCH], amount[BATCH], count = 0;
        for (size_t item = first; item < items && count < BATCH; item++, count++) {
            // Through memory, so that no compiler fuses the product with the sum.
            volatile double span = (random_at(seed, POPULARITY, item) >> 11) * 0x1p-53 * (max_root - 1);
            double root = 1 + span, square = root * root, fifth = square * square * root;
            size_t order = (size_t)(fifth * fifth) * 2654435761 % orders;
            uint64_t price = 1 + below(random_at(seed, PRICE, item), 10000), quantity = 1 + below(random_at(seed, QUANTITY, item), 20);
            amount[count] = price * quantity * (100 - below(random_at(seed, RATE, order), 30));
            __builtin_prefetch(sum[count] = &revenue[below(random_at(seed, CUSTOMER, order), customers)]);
        }
        while (count--) __atomic_fetch_add(sum[count], amount[count], __ATOMIC_RELAXED);
    }
    report("customer", "revenue", revenue, customers);
}

static uint32_t vertex(uint64_t bits, int scale, size_t vertices) {
    uint64_t mask = (1ull << scale) - 1, id = ((bits & bits >> 32 & mask) + 1) * 0x9e3779b1 & mask;
    return ((id ^ id >> scale / 2) * 0x85ebca6b & mask) * vertices >> scale;
}

static void pagerank(Options options) {
    enum { SOURCE, TARGET, DEGREE = 16, MEAN_RANK = 1 << 20 };
    size_t vertices = options.bytes / 260, edges = DEGREE * vertices;
    int scale = 64 - __builtin_clzll(vertices - 1);
    uint32_t *degree = zeroes(vertices * sizeof *degree), *share = zeroes(vertices * sizeof *share);
    uint64_t *rank = zeroes(vertices * sizeof *rank), seed = options.seed;
#pragma omp parallel for schedule(dynamic, 4096)
    for (size_t first = 0; first < edges; first += DEGREE) {
        uint32_t *from[DEGREE];
        for (int at = 0; at < DEGREE; at++) __builtin_prefetch(from[at] = &degree[vertex(random_at(seed, SOURCE, first + at), scale, vertices)]);
        for (int at = 0; at < DEGREE; at++) __atomic_fetch_add(from[at], 1, __ATOMIC_RELAXED);
        rank[first / DEGREE] = MEAN_RANK;
    }
    for (int iteration = 0; iteration < 10; iteration++) {
        uint64_t kept = MEAN_RANK * vertices;
#pragma omp parallel for reduction(- : kept)
        for (size_t at = 0; at < vertices; at++) {
            uint64_t each = degree[at] ? rank[at] * 85 / 100 / degree[at] : 0;
            share[at] = each < UINT32_MAX ? each : UINT32_MAX;
            kept -= (uint64_t)share[at] * degree[at];
        }
#pragma omp parallel for
        for (size_t at = 0; at < vertices; at++) rank[at] = kept / vertices;
#pragma omp parallel for schedule(dynamic, 4096)
        for (size_t first = 0; first < edges; first += BATCH) {
            uint32_t *from[BATCH];
            uint64_t *to[BATCH], count = 0;
            for (size_t edge = first; edge < edges && count < BATCH; edge++, count++) {
                __builtin_prefetch(from[count] = &share[vertex(random_at(seed, SOURCE, edge), scale, vertices)]);
                __builtin_prefetch(to[count] = &rank[vertex(random_at(seed, TARGET, edge), scale, vertices)]);
            }
            while (count--) __atomic_fetch_add(to[count], *from[count], __ATOMIC_RELAXED);
        }
    }
    report("vertex", "rank", rank, vertices);
}

int main(int argc, char **argv) {
    const char *name = "expected join|pagerank";
    if (argc < 2 || (strcmp(argv[1], "join") && strcmp(argv[1], "pagerank"))) usage(name);
    (strcmp(argv[1], "join") ? pagerank : join)(init_job(name, argc - 1, argv + 1));
}
