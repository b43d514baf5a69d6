// Colours a graph in rounds. A vertex that has no colour yet takes one, unless a neighbour without one outranks it.

#include "../../corpus/keys/keys.h"

enum { EDGES_PER_VERTEX = 8, ROUNDS = 4 };

typedef struct {
    uint64_t rank;
    uint32_t colour, weight;
} Vertex;

int main(int argc, char **argv) {
    Options options = init_job("sparse_pull", argc, argv);
    size_t count = options.bytes / (sizeof(Vertex) + 8 + 4 + EDGES_PER_VERTEX * 4);
    double clock = omp_get_wtime();

    uint64_t *offsets = allocate(count + 1, sizeof *offsets);
    for (size_t v = 0; v < count; v++) offsets[v + 1] = offsets[v] + below(random_at(options.seed, 0, v), 2 * EDGES_PER_VERTEX + 1);
    uint32_t *edges = allocate(offsets[count], sizeof *edges), *chosen = allocate(count, sizeof *chosen);
    Vertex *vertices = allocate(count, sizeof *vertices);
#pragma omp parallel for
    for (size_t e = 0; e < offsets[count]; e++) edges[e] = (uint32_t)skewed(random_at(options.seed, 1, e), count);
#pragma omp parallel for
    for (size_t v = 0; v < count; v++) vertices[v] = (Vertex){random_at(options.seed, 2, v), 0, v % 100};
    report_phase("generate", lap(&clock));

    for (uint32_t round = 1; round <= ROUNDS; round++) {
#pragma omp parallel for
        for (size_t v = 0; v < count; v++) {
            if (vertices[v].colour) continue;
            uint64_t e = offsets[v];
            while (e < offsets[v + 1] && (vertices[edges[e]].colour || vertices[edges[e]].rank <= vertices[v].rank)) e++;
            if (e == offsets[v + 1]) chosen[v] = round;
        }
#pragma omp parallel for
        for (size_t v = 0; v < count; v++) vertices[v].colour = chosen[v];
    }
    report_phase("colour", lap(&clock));

    uint64_t digest = 0;
#pragma omp parallel for reduction(+ : digest)
    for (size_t v = 0; v < count; v++) {
        if (!chosen[v]) continue;
        uint64_t weight = 0;
        for (uint64_t e = offsets[v]; e < offsets[v + 1]; e++) weight += vertices[edges[e]].weight;
        digest += digest_pair(v, weight);
    }
    report_phase("weigh", lap(&clock));
    printf("digest %016" PRIx64 "\n", digest);
    return 0;
}
