// Counts the triangles of a graph whose edges point to higher vertices, by intersecting sorted adjacency lists.

#include "../../corpus/keys/keys.h"

enum { MAX_DEGREE = 24, COMMUNITY = 100 };

typedef struct {
    size_t vertex_count;
    size_t *offsets;
    uint32_t *targets;
} Graph;

// An offset, a count of triangles, and the edges.
static const size_t BYTES_PER_VERTEX = sizeof(size_t) + sizeof(uint32_t) + MAX_DEGREE / 2 * sizeof(uint32_t);

// Writes a vertex's higher neighbours in order, three in four of them nearby, and returns their number.
static size_t neighbours_of(size_t v, size_t vertex_count, uint64_t seed, uint32_t *list) {
    size_t wanted = below(random_at(seed, 0, v), MAX_DEGREE + 1), count = 0;
    for (size_t i = 0; i < wanted; i++) {
        uint64_t bits = random_at(seed, 1, v * MAX_DEGREE + i);
        size_t w = v + 1 + (i % 4 == 3 ? skewed(bits, vertex_count - v) : below(bits, COMMUNITY));
        size_t place = 0;
        while (place < count && list[place] < w) place++;
        if (w >= vertex_count || (place < count && list[place] == w)) continue;
        memmove(list + place + 1, list + place, (count++ - place) * sizeof *list);
        list[place] = (uint32_t)w;
    }
    return count;
}

static Graph generate(size_t vertex_count, uint64_t seed) {
    size_t *offsets = allocate(vertex_count + 1, sizeof *offsets);
#pragma omp parallel for
    for (size_t v = 0; v < vertex_count; v++) {
        uint32_t list[MAX_DEGREE];
        offsets[v + 1] = neighbours_of(v, vertex_count, seed, list);
    }
    for (size_t v = 0; v < vertex_count; v++) offsets[v + 1] += offsets[v];
    uint32_t *targets = allocate(offsets[vertex_count], sizeof *targets);
#pragma omp parallel for
    for (size_t v = 0; v < vertex_count; v++) neighbours_of(v, vertex_count, seed, targets + offsets[v]);
    return (Graph){vertex_count, offsets, targets};
}

static uint32_t common_neighbours(const Graph *graph, size_t u, size_t v) {
    const uint32_t *a = graph->targets + graph->offsets[u], *a_end = graph->targets + graph->offsets[u + 1];
    const uint32_t *b = graph->targets + graph->offsets[v], *b_end = graph->targets + graph->offsets[v + 1];
    uint32_t count = 0;
    while (a < a_end && b < b_end) {
        if (*a < *b) a++;
        else if (*b < *a) b++;
        else count++, a++, b++;
    }
    return count;
}

int main(int argc, char **argv) {
    Options options = init_job("triangles", argc, argv);
    double clock = omp_get_wtime();

    Graph graph = generate(options.bytes / BYTES_PER_VERTEX, options.seed);
    report_phase("generate", lap(&clock));

    uint32_t *triangles = allocate(graph.vertex_count, sizeof *triangles);
#pragma omp parallel for schedule(dynamic, 1024)
    for (size_t u = 0; u < graph.vertex_count; u++) {
        for (size_t e = graph.offsets[u]; e < graph.offsets[u + 1]; e++) {
            triangles[u] += common_neighbours(&graph, u, graph.targets[e]);
        }
    }
    report_phase("count", lap(&clock));

    uint64_t total = 0, digest = 0;
    for (size_t u = 0; u < graph.vertex_count; u++) {
        total += triangles[u];
        digest += digest_pair(u, triangles[u]);
    }
    printf("triangles %" PRIu64 "\ndigest %016" PRIx64 "\n", total, digest);
    return 0;
}
