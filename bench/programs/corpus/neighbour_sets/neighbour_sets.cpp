// Keeps each vertex's distinct neighbours in a std::unordered_set, and counts the edges that are returned.

#include "../../corpus/keys/keys.h"

#include <unordered_set>
#include <vector>

namespace {

constexpr size_t EDGES_PER_VERTEX = 16;
// Measured: the edge list, a set, its buckets and its nodes.
constexpr size_t BYTES_PER_VERTEX = 900;

struct Edge {
    uint32_t from, to;
};

} // namespace

int main(int argc, char **argv) {
    Options options = init_job("neighbour_sets", argc, argv);
    uint64_t seed = options.seed;
    size_t vertices = options.bytes / BYTES_PER_VERTEX;
    double clock = omp_get_wtime();

    std::vector<Edge> edges(vertices * EDGES_PER_VERTEX);
#pragma omp parallel for
    for (size_t i = 0; i < edges.size(); i++) {
        edges[i] = {uint32_t(below(random_at(seed, 0, i), vertices)), uint32_t(skewed(random_at(seed, 1, i), vertices))};
    }
    report_phase("generate", lap(&clock));

    std::vector<std::unordered_set<uint32_t>> neighbours(vertices);
#pragma omp parallel
    {
        size_t threads = omp_get_num_threads(), thread = omp_get_thread_num();
        for (const Edge &edge : edges) {
            if (edge.from % threads == thread) neighbours[edge.from].insert(edge.to);
        }
    }
    report_phase("build", lap(&clock));

    uint64_t returned = 0, distinct = 0;
#pragma omp parallel for reduction(+ : returned)
    for (size_t i = 0; i < edges.size(); i++) returned += neighbours[edges[i].to].count(edges[i].from);
    for (const auto &set : neighbours) distinct += set.size();
    report_phase("count", lap(&clock));
    printf("distinct %" PRIu64 "\nreturned %" PRIu64 "\n", distinct, returned);
}
