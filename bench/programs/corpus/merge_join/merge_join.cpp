// A sort-merge join of clicks to advert impressions: std::sort on runs, rounds of std::merge, then one joint scan.

#include "../../corpus/keys/keys.h"

#include <algorithm>
#include <vector>

namespace {

constexpr size_t CLICKS_PER_IMPRESSION = 2;
constexpr size_t RUNS = 16;
constexpr size_t JOIN_CHUNK = 16'384;

struct Impression {
    uint64_t id, time;
    uint32_t campaign, site, bid, slot;
};

struct Click {
    uint64_t id; // of the impression
    uint64_t time, user;
    uint32_t x, y;
};

// Both tables, and a merge buffer for the larger one.
constexpr size_t BYTES_PER_IMPRESSION = sizeof(Impression) + 2 * CLICKS_PER_IMPRESSION * sizeof(Click);

template <typename Row> void sort_by_id(std::vector<Row> &rows) {
    auto by_id = [](const Row &a, const Row &b) { return a.id < b.id; };
    auto start = [count = rows.size()](std::vector<Row> &table, size_t run) {
        return table.begin() + count * run / RUNS;
    };
#pragma omp parallel for schedule(dynamic)
    for (size_t run = 0; run < RUNS; run++) std::sort(start(rows, run), start(rows, run + 1), by_id);

    std::vector<Row> merged(rows.size());
    for (size_t width = 1; width < RUNS; width *= 2) {
#pragma omp parallel for schedule(dynamic)
        for (size_t run = 0; run < RUNS; run += 2 * width) {
            auto middle = start(rows, run + width);
            std::merge(start(rows, run), middle, middle, start(rows, run + 2 * width), start(merged, run), by_id);
        }
        rows.swap(merged);
    }
}

} // namespace

int main(int argc, char **argv) {
    Options options = init_job("merge_join", argc, argv);
    double clock = omp_get_wtime();

    std::vector<Impression> impressions(options.bytes / BYTES_PER_IMPRESSION);
    std::vector<Click> clicks(impressions.size() * CLICKS_PER_IMPRESSION);
#pragma omp parallel for
    for (size_t i = 0; i < impressions.size(); i++) {
        uint32_t bits = uint32_t(random_at(options.seed, 1, i));
        impressions[i] = {random_at(options.seed, 0, i), i, bits % 1000, bits >> 16, 1 + bits % 499, bits % 7};
    }
#pragma omp parallel for
    for (size_t i = 0; i < clicks.size(); i++) {
        uint64_t row = skewed(random_at(options.seed, 2, i), impressions.size() + impressions.size() / 10);
        uint64_t user = random_at(options.seed, 3, i);
        clicks[i] = {random_at(options.seed, 0, row), row + user % 600, user, uint32_t(i % 728), uint32_t(i % 90)};
    }
    report_phase("generate", lap(&clock));

    sort_by_id(impressions);
    sort_by_id(clicks);
    report_phase("sort", lap(&clock));

    uint64_t billed = 0, spend = 0, digest = 0;
#pragma omp parallel for schedule(dynamic) reduction(+ : billed, spend, digest)
    for (size_t first = 0; first < clicks.size(); first += JOIN_CHUNK) {
        auto click = clicks.begin() + first, last = clicks.begin() + std::min(first + JOIN_CHUNK, clicks.size());
        auto impression = std::lower_bound(impressions.begin(), impressions.end(), click->id,
                                           [](const Impression &row, uint64_t id) { return row.id < id; });
        while (click != last && impression != impressions.end()) {
            if (impression->id < click->id) {
                ++impression;
                continue;
            }
            if (impression->id == click->id && click->time - impression->time < 500) {
                billed++;
                spend += impression->bid;
                digest += digest_pair(impression->campaign, click->user);
            }
            ++click;
        }
    }
    report_phase("join", lap(&clock));

    printf("billed %" PRIu64 "\nspend %" PRIu64 "\ndigest %016" PRIx64 "\n", billed, spend, digest);
}
