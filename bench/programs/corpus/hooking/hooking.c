// Connected components by Shiloach and Vishkin's method: hook trees onto their neighbours, then shorten every path.

#include "../../corpus/keys/keys.h"

#include <stdbool.h>

enum { EDGES_PER_VERTEX = 4 };

int main(int argc, char **argv) {
    Options options = init_job("hooking", argc, argv);
    size_t vertex_count = options.bytes / (4 + 8 + EDGES_PER_VERTEX * 4);
    double clock = omp_get_wtime();

    uint64_t *offsets = allocate(vertex_count + 1, sizeof *offsets);
    for (size_t v = 0; v < vertex_count; v++) offsets[v + 1] = offsets[v] + below(random_at(options.seed, 0, v), 2 * EDGES_PER_VERTEX + 1);
    uint32_t *edges = allocate(offsets[vertex_count], sizeof *edges);
#pragma omp parallel for
    for (size_t e = 0; e < offsets[vertex_count]; e++) edges[e] = (uint32_t)skewed(random_at(options.seed, 1, e), vertex_count);
    report_phase("generate", lap(&clock));

    uint32_t *label = allocate(vertex_count, sizeof *label);
#pragma omp parallel for
    for (size_t v = 0; v < vertex_count; v++) label[v] = (uint32_t)v;
    for (bool changed = true; changed;) {
        changed = false;
#pragma omp parallel for schedule(dynamic, 16384) reduction(|| : changed)
        for (size_t u = 0; u < vertex_count; u++) {
            for (uint64_t e = offsets[u]; e < offsets[u + 1]; e++) {
                uint32_t own = __atomic_load_n(&label[u], __ATOMIC_RELAXED), other = __atomic_load_n(&label[edges[e]], __ATOMIC_RELAXED);
                if (own == other) continue;
                uint32_t high = own > other ? own : other, low = own + other - high;
                __atomic_compare_exchange_n(&label[high], &high, low, false, __ATOMIC_RELAXED, __ATOMIC_RELAXED);
                changed = true;
            }
        }
#pragma omp parallel for schedule(dynamic, 16384)
        for (size_t v = 0; v < vertex_count; v++) {
            uint32_t root = (uint32_t)v;
            for (uint32_t above; (above = __atomic_load_n(&label[root], __ATOMIC_RELAXED)) != root;) root = above;
            __atomic_store_n(&label[v], root, __ATOMIC_RELAXED);
        }
    }
    report_phase("hook", lap(&clock));

    uint64_t components = 0, digest = 0;
    for (size_t v = 0; v < vertex_count; v++) components += label[v] == v, digest += digest_pair(v, label[v]);
    printf("components %" PRIu64 "\ndigest %016" PRIx64 "\n", components, digest);
    return 0;
}
