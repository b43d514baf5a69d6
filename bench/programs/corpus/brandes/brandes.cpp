// Betweenness from one source by Brandes' method: a search by levels that counts paths, and a pass back through the levels.

#include "../../corpus/keys/keys.h"

#include <atomic>
#include <vector>

namespace {

constexpr size_t EDGES_PER_VERTEX = 20;

} // namespace

int main(int argc, char **argv) {
    Options options = init_job("brandes", argc, argv);
    size_t count = options.bytes / (24 + 16 + EDGES_PER_VERTEX * 4 + 4 + 8 + 8 + 4);
    double clock = omp_get_wtime();

    std::vector<std::vector<uint32_t>> out(count);
#pragma omp parallel for
    for (size_t v = 0; v < count; v++) {
        out[v].resize(1 + below(random_at(options.seed, 0, v), 2 * EDGES_PER_VERTEX - 1));
        for (size_t i = 0; i < out[v].size(); i++) out[v][i] = uint32_t(skewed(random_at(options.seed, 1, v * 64 + i), count));
    }
    report_phase("generate", lap(&clock));

    std::vector<std::atomic<int>> depth(count);
    std::vector<uint64_t> paths(count);
    std::vector<std::vector<uint32_t>> levels{{0}};
    depth[0] = 1, paths[0] = 1;
    while (!levels.back().empty()) {
        const std::vector<uint32_t> &level = levels.back();
        std::vector<uint32_t> next;
        int deeper = int(levels.size()) + 1;
#pragma omp parallel
        {
            std::vector<uint32_t> found;
#pragma omp for schedule(dynamic, 64) nowait
            for (size_t i = 0; i < level.size(); i++) {
                for (uint32_t to : out[level[i]]) {
                    int unseen = 0;
                    if (depth[to] == 0 && depth[to].compare_exchange_strong(unseen, deeper)) found.push_back(to);
                    if (depth[to] != deeper) continue;
#pragma omp atomic
                    paths[to] += paths[level[i]];
                }
            }
#pragma omp critical
            next.insert(next.end(), found.begin(), found.end());
        }
        levels.push_back(std::move(next));
    }
    report_phase("search", lap(&clock));

    std::vector<double> dependency(count);
    for (size_t d = levels.size(); d-- > 0;) {
#pragma omp parallel for schedule(dynamic, 64)
        for (size_t i = 0; i < levels[d].size(); i++) {
            uint32_t v = levels[d][i];
            double sum = 0;
            for (uint32_t to : out[v]) {
                if (depth[to] == int(d) + 2) sum += double(paths[v]) / double(paths[to]) * (1 + dependency[to]);
            }
            dependency[v] = sum;
        }
    }
    report_phase("gather", lap(&clock));

    uint64_t digest = 0;
    for (size_t v = 0; v < count; v++) digest += digest_pair(v, uint64_t(dependency[v] * 1000));
    printf("levels %zu\ndigest %016" PRIx64 "\n", levels.size(), digest);
}
