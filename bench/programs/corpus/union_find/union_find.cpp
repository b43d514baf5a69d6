// Connected components of a sparse edge list, by a union-find with path halving, and then each component's weight.

#include "../../corpus/keys/keys.h"

#include <algorithm>
#include <numeric>
#include <vector>

namespace {

constexpr size_t EDGES_PER_VERTEX = 2;

struct Edge {
    uint32_t from, to;
    float weight;
};

class Sets {
public:
    explicit Sets(size_t count) : parent_(count), size_(count, 1) { std::iota(parent_.begin(), parent_.end(), 0); }

    uint32_t find(uint32_t vertex) {
        while (parent_[vertex] != vertex) vertex = parent_[vertex] = parent_[parent_[vertex]];
        return vertex;
    }

    bool unite(uint32_t a, uint32_t b) {
        a = find(a), b = find(b);
        if (a == b) return false;
        if (size_[a] < size_[b]) std::swap(a, b);
        parent_[b] = a;
        size_[a] += size_[b];
        return true;
    }

    uint32_t size_of(uint32_t vertex) { return size_[find(vertex)]; }

private:
    std::vector<uint32_t> parent_, size_;
};

} // namespace

int main(int argc, char **argv) {
    Options options = init_job("union_find", argc, argv);
    size_t vertex_count = options.bytes / (8 + EDGES_PER_VERTEX * sizeof(Edge));
    double clock = omp_get_wtime();

    std::vector<Edge> edges(vertex_count * EDGES_PER_VERTEX);
#pragma omp parallel for
    for (size_t i = 0; i < edges.size(); i++) {
        edges[i] = {uint32_t(below(random_at(options.seed, 0, i), vertex_count)), uint32_t(skewed(random_at(options.seed, 1, i), vertex_count)),
                    float(random_at(options.seed, 2, i) % 1000)};
    }
    report_phase("generate", lap(&clock));

    Sets sets(vertex_count);
    size_t components = vertex_count;
    double forest = 0;
    for (const Edge &edge : edges) {
        if (edge.weight < 900 && sets.unite(edge.from, edge.to)) components--, forest += edge.weight;
    }
    report_phase("unite", lap(&clock));

    uint64_t digest = 0;
    uint32_t largest = 0;
    for (uint32_t vertex = 0; vertex < vertex_count; vertex++) {
        uint32_t size = sets.size_of(vertex);
        largest = std::max(largest, size);
        digest += digest_pair(vertex, size);
    }
    report_phase("label", lap(&clock));
    printf("components %zu\nlargest %u\nforest %.0f\ndigest %016" PRIx64 "\n", components, largest, forest, digest);
}
