// PageRank in fixed point, on lists of in-edges that grow by realloc. Each thread builds the lists of its own vertices.

#include "../../corpus/keys/keys.h"

enum { EDGES_PER_VERTEX = 20, ROUNDS = 4, ONE = 1 << 20 };
// Measured: an edge, its place in a list, and its share of the vertices.
enum { BYTES_PER_EDGE = 17 };

typedef struct {
    uint32_t from, to;
} Edge;

typedef struct {
    uint32_t *items;
    uint32_t length, capacity;
} List;

static void push(List *list, uint32_t item) {
    if (list->length == list->capacity) {
        list->capacity = list->capacity ? 2 * list->capacity : 4;
        list->items = realloc(list->items, list->capacity * sizeof *list->items);
        if (!list->items) abort();
    }
    list->items[list->length++] = item;
}

int main(int argc, char **argv) {
    Options options = init_job("grown_rank", argc, argv);
    size_t edge_count = options.bytes / BYTES_PER_EDGE, count = edge_count / EDGES_PER_VERTEX;
    double clock = omp_get_wtime();

    Edge *edges = allocate(edge_count, sizeof *edges);
#pragma omp parallel for
    for (size_t e = 0; e < edge_count; e++)
        edges[e] = (Edge){skewed(random_at(options.seed, 0, e), count), below(random_at(options.seed, 1, e), count)};
    report_phase("generate", lap(&clock));

    List *sources = allocate(count, sizeof *sources);
    uint32_t *degrees = allocate(count, sizeof *degrees);
#pragma omp parallel
    {
        size_t thread = omp_get_thread_num(), threads = omp_get_num_threads();
        size_t first = count * thread / threads, end = count * (thread + 1) / threads;
        for (size_t e = 0; e < edge_count; e++) {
            if (edges[e].to >= first && edges[e].to < end) push(&sources[edges[e].to], edges[e].from);
            if (edges[e].from >= first && edges[e].from < end) degrees[edges[e].from]++;
        }
    }
    free(edges);
    report_phase("build", lap(&clock));

    uint32_t *ranks = allocate(count, sizeof *ranks), *shares = allocate(count, sizeof *shares);
    for (size_t v = 0; v < count; v++) ranks[v] = ONE >> 8;
    for (int round = 0; round < ROUNDS; round++) {
#pragma omp parallel for
        for (size_t v = 0; v < count; v++) shares[v] = degrees[v] ? ranks[v] / degrees[v] : 0;
#pragma omp parallel for schedule(dynamic, 1024)
        for (size_t v = 0; v < count; v++) {
            uint64_t sum = 0;
            for (uint32_t i = 0; i < sources[v].length; i++) sum += shares[sources[v].items[i]];
            ranks[v] = (uint32_t)((15 * (ONE >> 8) + 85 * sum) / 100);
        }
    }
    report_phase("rank", lap(&clock));

    uint64_t digest = 0;
    for (size_t v = 0; v < count; v++) digest += digest_pair(v, ranks[v]);
    for (size_t v = 0; v < count; v++) free(sources[v].items);
    printf("vertices %zu\ndigest %016" PRIx64 "\n", count, digest);
}
