// The core number of each vertex, by rounds in which it takes the h-index of its neighbours' estimates.

#include "../../corpus/keys/keys.h"

enum { MEAN_DEGREE = 12, MOST_DEGREE = 2 * MEAN_DEGREE, ROUNDS = 4 };

typedef struct {
    uint64_t first_edge;
    uint32_t degree, core;
} Vertex;

static uint32_t h_index(const Vertex *vertices, const uint32_t *neighbours, uint32_t degree, uint32_t bound) {
    uint32_t counts[MOST_DEGREE + 1] = {0};
    for (uint32_t i = 0; i < degree; i++) {
        uint32_t core = vertices[neighbours[i]].core;
        counts[core < bound ? core : bound]++;
    }
    uint32_t seen = 0;
    for (uint32_t h = bound; h > 0; h--) {
        seen += counts[h];
        if (seen >= h) return h;
    }
    return 0;
}

int main(int argc, char **argv) {
    Options options = init_job("cores", argc, argv);
    size_t vertex_count = options.bytes / (sizeof(Vertex) + 4 + 4 * MEAN_DEGREE);
    double clock = omp_get_wtime();

    Vertex *vertices = allocate(vertex_count, sizeof *vertices);
    uint64_t edge_count = 0;
    for (size_t v = 0; v < vertex_count; v++) {
        uint32_t degree = (uint32_t)below(random_at(options.seed, 0, v), MOST_DEGREE + 1);
        vertices[v] = (Vertex){edge_count, degree, degree};
        edge_count += degree;
    }
    uint32_t *edges = allocate(edge_count, sizeof *edges);
#pragma omp parallel for
    for (size_t e = 0; e < edge_count; e++) edges[e] = (uint32_t)skewed(random_at(options.seed, 1, e), vertex_count);
    report_phase("generate", lap(&clock));

    uint32_t *next = allocate(vertex_count, sizeof *next);
    for (int round = 0; round < ROUNDS; round++) {
        size_t changed = 0;
#pragma omp parallel for schedule(dynamic, 1024) reduction(+ : changed)
        for (size_t v = 0; v < vertex_count; v++) {
            const Vertex *vertex = &vertices[v];
            next[v] = h_index(vertices, edges + vertex->first_edge, vertex->degree, vertex->core);
            changed += next[v] != vertex->core;
        }
#pragma omp parallel for
        for (size_t v = 0; v < vertex_count; v++) vertices[v].core = next[v];
        printf("round %d changed %zu\n", round, changed);
    }
    report_phase("rounds", lap(&clock));

    uint64_t digest = 0;
    for (size_t v = 0; v < vertex_count; v++) digest += digest_pair(v, vertices[v].core);
    printf("digest %016" PRIx64 "\n", digest);
    return 0;
}
