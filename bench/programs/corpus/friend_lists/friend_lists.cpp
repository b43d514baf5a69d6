// Builds adjacency lists by push_back under striped locks, removes repeated edges, and measures how degrees correlate.

#include "../../corpus/keys/keys.h"

#include <algorithm>
#include <mutex>
#include <vector>

namespace {

constexpr size_t EDGES_PER_PERSON = 10, LOCKS = 4096;
// Measured: the edge list, and a list that holds both directions.
constexpr size_t BYTES_PER_PERSON = 240;

struct Edge {
    uint32_t from, to;
};

} // namespace

int main(int argc, char **argv) {
    Options options = init_job("friend_lists", argc, argv);
    uint64_t seed = options.seed;
    size_t people = options.bytes / BYTES_PER_PERSON;
    double clock = omp_get_wtime();

    std::vector<Edge> edges(people * EDGES_PER_PERSON);
#pragma omp parallel for
    for (size_t i = 0; i < edges.size(); i++) {
        edges[i] = {uint32_t(below(random_at(seed, 0, i), people)), uint32_t(skewed(random_at(seed, 1, i), people))};
    }
    report_phase("generate", lap(&clock));

    std::vector<std::vector<uint32_t>> friends(people);
    std::vector<std::mutex> locks(LOCKS);
    auto add = [&](uint32_t from, uint32_t to) {
        std::lock_guard<std::mutex> guard(locks[from % LOCKS]);
        friends[from].push_back(to);
    };
#pragma omp parallel for
    for (size_t i = 0; i < edges.size(); i++) {
        add(edges[i].from, edges[i].to);
        add(edges[i].to, edges[i].from);
    }
    report_phase("build", lap(&clock));

#pragma omp parallel for schedule(dynamic, 1024)
    for (size_t person = 0; person < people; person++) {
        auto &list = friends[person];
        std::sort(list.begin(), list.end());
        list.erase(std::unique(list.begin(), list.end()), list.end());
    }
    report_phase("tidy", lap(&clock));

    std::vector<uint32_t> degree(people);
#pragma omp parallel for
    for (size_t person = 0; person < people; person++) degree[person] = uint32_t(friends[person].size());
    uint64_t ends = 0, outdone = 0;
#pragma omp parallel for schedule(dynamic, 1024) reduction(+ : ends, outdone)
    for (size_t person = 0; person < people; person++) {
        uint64_t sum = 0;
        for (uint32_t other : friends[person]) sum += degree[other];
        ends += degree[person];
        outdone += sum > uint64_t(degree[person]) * degree[person];
    }
    report_phase("compare", lap(&clock));
    printf("ends %" PRIu64 "\nless popular than their friends %" PRIu64 "\n", ends, outdone);
}
