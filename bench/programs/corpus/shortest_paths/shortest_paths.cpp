// Single-source shortest paths on a weighted CSR: Bellman-Ford over a frontier, with an atomic minimum.

#include "../../corpus/keys/keys.h"

#include <atomic>
#include <limits>
#include <vector>

namespace {

constexpr uint32_t UNREACHED = std::numeric_limits<uint32_t>::max();
constexpr size_t AVERAGE_DEGREE = 16;

struct Edge {
    uint32_t to, weight;
};

struct Graph {
    std::vector<size_t> offsets;
    std::vector<Edge> edges;

    size_t size() const { return offsets.size() - 1; }
};

// An offset, the edges, a distance, a flag and a place in each of two frontiers.
constexpr size_t BYTES_PER_VERTEX = sizeof(size_t) + AVERAGE_DEGREE * sizeof(Edge) + 4 + 1 + 8;

Graph generate(size_t count, uint64_t seed) {
    Graph graph;
    graph.offsets.resize(count + 1);
    for (size_t v = 0; v < count; v++) {
        graph.offsets[v + 1] = graph.offsets[v] + 1 + below(random_at(seed, 0, v), 2 * AVERAGE_DEGREE - 1);
    }
    graph.edges.resize(graph.offsets[count]);
#pragma omp parallel for
    for (size_t e = 0; e < graph.edges.size(); e++) {
        graph.edges[e] = {uint32_t(skewed(random_at(seed, 1, e), count)), uint32_t(10 + random_at(seed, 2, e) % 20)};
    }
    return graph;
}

bool lower(std::atomic<uint32_t> &distance, uint32_t candidate) {
    uint32_t old = distance.load(std::memory_order_relaxed);
    while (candidate < old) {
        if (distance.compare_exchange_weak(old, candidate)) return true;
    }
    return false;
}

std::vector<std::atomic<uint32_t>> shortest_paths(const Graph &graph, uint32_t source) {
    std::vector<std::atomic<uint32_t>> distance(graph.size());
    std::vector<std::atomic<bool>> queued(graph.size());
#pragma omp parallel for
    for (size_t v = 0; v < graph.size(); v++) distance[v].store(UNREACHED, std::memory_order_relaxed);
    distance[source] = 0;

    for (std::vector<uint32_t> frontier{source}, next; !frontier.empty(); frontier.swap(next), next.clear()) {
#pragma omp parallel
        {
            std::vector<uint32_t> found;
#pragma omp for schedule(dynamic, 256) nowait
            for (size_t i = 0; i < frontier.size(); i++) {
                uint32_t v = frontier[i];
                queued[v] = false;
                uint32_t base = distance[v];
                for (size_t e = graph.offsets[v]; e < graph.offsets[v + 1]; e++) {
                    const Edge &edge = graph.edges[e];
                    if (lower(distance[edge.to], base + edge.weight) && !queued[edge.to].exchange(true)) {
                        found.push_back(edge.to);
                    }
                }
            }
#pragma omp critical
            next.insert(next.end(), found.begin(), found.end());
        }
    }
    return distance;
}

} // namespace

int main(int argc, char **argv) {
    Options options = init_job("shortest_paths", argc, argv);
    double clock = omp_get_wtime();

    Graph graph = generate(options.bytes / BYTES_PER_VERTEX, options.seed);
    report_phase("generate", lap(&clock));

    auto distance = shortest_paths(graph, 0);
    report_phase("search", lap(&clock));

    uint64_t reached = 0, digest = 0;
    for (size_t v = 0; v < graph.size(); v++) {
        reached += distance[v] != UNREACHED;
        digest += digest_pair(v, distance[v]);
    }
    printf("reached %" PRIu64 "\ndigest %016" PRIx64 "\n", reached, digest);
}
