// A breadth-first search that turns bottom-up while its frontier is large, on lists that were allocated one by one.

#include "../../corpus/keys/keys.h"

#include <stdbool.h>

enum { LINKS_PER_VERTEX = 14 };

typedef struct {
    uint32_t *links;
    uint32_t count;
    int32_t depth;
} Vertex;

static bool has(const uint64_t *bits, size_t index) { return bits[index / 64] >> index % 64 & 1; }

// Each vertex that has not been reached looks for a link into the frontier.
static size_t bottom_up(Vertex *vertices, size_t count, const uint64_t *frontier, uint64_t *next, int depth) {
    size_t found = 0;
#pragma omp parallel for schedule(dynamic, 1024) reduction(+ : found)
    for (size_t v = 0; v < count; v++) {
        for (uint32_t i = 0; vertices[v].depth < 0 && i < vertices[v].count; i++) {
            if (!has(frontier, vertices[v].links[i])) continue;
            vertices[v].depth = depth;
            next[v / 64] |= 1ull << v % 64;
            found++;
        }
    }
    return found;
}

int main(int argc, char **argv) {
    Options options = init_job("bitmap_bfs", argc, argv);
    size_t count = options.bytes / (sizeof(Vertex) + LINKS_PER_VERTEX * 4 + 16), words = count / 64 + 1;
    double clock = omp_get_wtime();

    Vertex *vertices = allocate(count, sizeof *vertices);
#pragma omp parallel for
    for (size_t v = 0; v < count; v++) {
        uint32_t links = 1 + (uint32_t)below(random_at(options.seed, 0, v), 2 * LINKS_PER_VERTEX - 1);
        vertices[v] = (Vertex){malloc(links * sizeof(uint32_t)), links, -1};
        for (uint32_t i = 0; i < links; i++) vertices[v].links[i] = (uint32_t)skewed(random_at(options.seed, 1, v * 32 + i), count);
    }
    report_phase("generate", lap(&clock));

    uint64_t *frontier = allocate(words, sizeof *frontier), *next = allocate(words, sizeof *next);
    size_t root = skewed(0, count);
    vertices[root].depth = 0;
    frontier[root / 64] = 1ull << root % 64;
    for (int depth = 1; bottom_up(vertices, count, frontier, next, depth); depth++) {
        memcpy(frontier, next, words * sizeof *next);
        memset(next, 0, words * sizeof *next);
    }
    report_phase("search", lap(&clock));

    uint64_t digest = 0;
    for (size_t v = 0; v < count; v++) {
        digest += digest_pair(v, (uint64_t)vertices[v].depth);
        free(vertices[v].links);
    }
    printf("digest %016" PRIx64 "\n", digest);
    return 0;
}
