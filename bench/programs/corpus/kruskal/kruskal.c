// A minimum spanning forest: one qsort of all the edges, and then union by rank.

#include "../../corpus/keys/keys.h"

enum { EDGES_PER_VERTEX = 10 };

typedef struct {
    uint32_t from, to;
    uint64_t weight;
} Edge;

static int by_weight(const void *left, const void *right) {
    const Edge *a = left, *b = right;
    return (a->weight > b->weight) - (a->weight < b->weight);
}

static uint32_t find(uint32_t *parent, uint32_t v) {
    return parent[v] == v ? v : (parent[v] = find(parent, parent[v]));
}

int main(int argc, char **argv) {
    Options options = init_job("kruskal", argc, argv);
    // qsort takes a buffer as large as its input.
    size_t vertex_count = options.bytes / (2 * EDGES_PER_VERTEX * sizeof(Edge)), edge_count = vertex_count * EDGES_PER_VERTEX;
    double clock = omp_get_wtime();

    Edge *edges = allocate(edge_count, sizeof *edges);
#pragma omp parallel for
    for (size_t e = 0; e < edge_count; e++) {
        uint32_t from = (uint32_t)below(random_at(options.seed, 0, e), vertex_count), to = (uint32_t)skewed(random_at(options.seed, 1, e), vertex_count);
        edges[e] = (Edge){from, to, random_at(options.seed, 2, e) >> 8};
    }
    report_phase("generate", lap(&clock));
    qsort(edges, edge_count, sizeof *edges, by_weight);
    report_phase("sort", lap(&clock));

    uint32_t *parent = allocate(vertex_count, sizeof *parent);
    uint8_t *rank = allocate(vertex_count, sizeof *rank);
    for (size_t v = 0; v < vertex_count; v++) parent[v] = (uint32_t)v;
    uint64_t total = 0, taken = 0;
    for (size_t e = 0; e < edge_count; e++) {
        uint32_t a = find(parent, edges[e].from), b = find(parent, edges[e].to);
        if (a == b) continue;
        if (rank[a] < rank[b]) parent[a] = b;
        else parent[b] = a, rank[a] += rank[a] == rank[b];
        total += edges[e].weight >> 24, taken++;
    }
    report_phase("unite", lap(&clock));
    printf("edges %" PRIu64 "\nweight %" PRIu64 "\n", taken, total);
    return 0;
}
