// Counts plays by track in one std::unordered_map for each thread, merges those, and lists the most played.

#include "../../corpus/keys/keys.h"

#include <algorithm>
#include <thread>
#include <unordered_map>
#include <vector>

namespace {

constexpr size_t PLAYS_PER_TRACK = 12, TOP = 10;
// Measured: a play, and its share of the maps.
constexpr size_t BYTES_PER_PLAY = 35;

struct Plays {
    std::vector<uint64_t> track;
    std::vector<uint32_t> listener, seconds;
};

struct Count {
    uint64_t plays = 0, seconds = 0;
};

using Counts = std::unordered_map<uint64_t, Count>;

Counts count(const Plays &plays, size_t first, size_t end) {
    Counts counts;
    for (size_t i = first; i < end; i++) {
        if (plays.listener[i] == 0) continue;
        Count &count = counts[plays.track[i]];
        count.plays++;
        count.seconds += plays.seconds[i];
    }
    return counts;
}

void merge(Counts &into, const Counts &from) {
    for (const auto &[track, count] : from) {
        Count &total = into[track];
        total.plays += count.plays;
        total.seconds += count.seconds;
    }
}

} // namespace

int main(int argc, char **argv) {
    Options options = init_job("merge_maps", argc, argv);
    uint64_t seed = options.seed;
    size_t rows = options.bytes / BYTES_PER_PLAY;
    double clock = omp_get_wtime();

    Plays plays{std::vector<uint64_t>(rows), std::vector<uint32_t>(rows), std::vector<uint32_t>(rows)};
#pragma omp parallel for
    for (size_t i = 0; i < rows; i++) {
        uint64_t bits = random_at(seed, 2, i);
        plays.track[i] = random_at(seed, 0, skewed(random_at(seed, 1, i), rows / PLAYS_PER_TRACK));
        plays.listener[i] = uint32_t(bits % 1000);
        plays.seconds[i] = uint32_t((bits >> 32) % 400);
    }
    report_phase("generate", lap(&clock));

    std::vector<Counts> parts(omp_get_max_threads());
    std::vector<std::thread> threads;
    for (size_t part = 0; part < parts.size(); part++) {
        size_t first = rows * part / parts.size(), end = rows * (part + 1) / parts.size();
        threads.emplace_back([&, part, first, end] { parts[part] = count(plays, first, end); });
    }
    for (std::thread &thread : threads) thread.join();
    report_phase("count", lap(&clock));

    Counts totals;
    for (const Counts &part : parts) merge(totals, part);
    parts.clear();
    report_phase("merge", lap(&clock));

    std::vector<std::pair<uint64_t, Count>> ranked(totals.begin(), totals.end());
    auto is_ahead = [](const auto &left, const auto &right) {
        return std::pair(left.second.plays, left.first) > std::pair(right.second.plays, right.first);
    };
    std::partial_sort(ranked.begin(), ranked.begin() + TOP, ranked.end(), is_ahead);
    report_phase("rank", lap(&clock));
    printf("tracks %zu\n", ranked.size());
    for (size_t place = 0; place < TOP; place++) {
        const auto &[track, total] = ranked[place];
        printf("%016" PRIx64 " plays %" PRIu64 " seconds %" PRIu64 "\n", track, total.plays, total.seconds);
    }
}
