// Dijkstra's shortest paths with a binary heap, on a road-like graph: most edges are short hops, and a few are highways.

#include "../../corpus/keys/keys.h"

#include <queue>
#include <vector>

namespace {

constexpr size_t ROADS_PER_TOWN = 24, NEAR = 2000;

struct Road {
    uint32_t to, minutes;
};

} // namespace

int main(int argc, char **argv) {
    Options options = init_job("dijkstra", argc, argv);
    size_t town_count = options.bytes / (ROADS_PER_TOWN * sizeof(Road) + 8 + 4 + 8);
    double clock = omp_get_wtime();

    std::vector<uint64_t> first(town_count + 1);
    for (size_t town = 0; town < town_count; town++) first[town + 1] = first[town] + 1 + below(random_at(options.seed, 0, town), 2 * ROADS_PER_TOWN - 1);
    std::vector<Road> roads(first.back());
#pragma omp parallel for
    for (size_t town = 0; town < town_count; town++) {
        for (uint64_t road = first[town]; road < first[town + 1]; road++) {
            uint64_t bits = random_at(options.seed, 1, road);
            size_t to = bits % 64 ? (town + town_count - NEAR / 2 + below(bits, NEAR)) % town_count : below(bits, town_count);
            roads[road] = {uint32_t(to), uint32_t(1 + (bits >> 8) % 100)};
        }
    }
    report_phase("generate", lap(&clock));

    using Arrival = std::pair<uint32_t, uint32_t>;
    std::vector<uint32_t> minutes(town_count, UINT32_MAX);
    std::priority_queue<Arrival, std::vector<Arrival>, std::greater<>> arrivals;
    arrivals.push({minutes[0] = 0, 0});
    while (!arrivals.empty()) {
        auto [time, town] = arrivals.top();
        arrivals.pop();
        if (time > minutes[town]) continue;
        for (uint64_t road = first[town]; road < first[town + 1]; road++) {
            auto [to, length] = roads[road];
            if (time + length < minutes[to]) arrivals.push({minutes[to] = time + length, to});
        }
    }
    report_phase("search", lap(&clock));

    uint64_t digest = 0;
    for (size_t town = 0; town < town_count; town++) digest += digest_pair(town, minutes[town]);
    printf("digest %016" PRIx64 "\n", digest);
}
