// A small columnar dataframe: filter taxi trips, sort them by fare through an index, and take a running total.

#include "../../corpus/keys/keys.h"

#include <algorithm>
#include <numeric>
#include <vector>

namespace {

using Rows = std::vector<uint32_t>;

template <typename T> std::vector<T> take(const std::vector<T> &column, const Rows &rows) {
    std::vector<T> taken(rows.size());
#pragma omp parallel for
    for (size_t i = 0; i < rows.size(); i++) taken[i] = column[rows[i]];
    return taken;
}

template <typename T> Rows argsort(const std::vector<T> &column) {
    Rows rows(column.size());
    std::iota(rows.begin(), rows.end(), 0);
    std::stable_sort(rows.begin(), rows.end(), [&](uint32_t a, uint32_t b) { return column[a] < column[b]; });
    return rows;
}

struct Trips {
    std::vector<int64_t> pickup, dropoff;
    std::vector<double> miles;
    std::vector<uint32_t> fare, tip, driver;
    std::vector<uint16_t> zone;
    std::vector<uint8_t> passengers;

    size_t size() const { return pickup.size(); }

    Trips take(const Rows &rows) const {
        return {::take(pickup, rows), ::take(dropoff, rows), ::take(miles, rows), ::take(fare, rows),
                ::take(tip, rows),    ::take(driver, rows),  ::take(zone, rows),  ::take(passengers, rows)};
    }

    template <typename Predicate> Trips filter(Predicate keep) const {
        Rows rows;
        for (size_t i = 0; i < size(); i++) {
            if (keep(i)) rows.push_back(uint32_t(i));
        }
        return take(rows);
    }
};

// A trip, and its share of the two smaller frames.
constexpr size_t BYTES_PER_TRIP = 64;

Trips generate(size_t count, uint64_t seed) {
    Trips trips;
    trips.pickup.resize(count), trips.dropoff.resize(count), trips.miles.resize(count), trips.fare.resize(count);
    trips.tip.resize(count), trips.driver.resize(count), trips.zone.resize(count), trips.passengers.resize(count);
#pragma omp parallel for
    for (size_t i = 0; i < count; i++) {
        uint64_t bits = random_at(seed, 0, i), tenths = 1 + bits % 200;
        trips.pickup[i] = int64_t(i * 3);
        trips.dropoff[i] = trips.pickup[i] + int64_t(60 + tenths * 20 + (bits >> 8) % 600);
        trips.miles[i] = double(tenths) / 10;
        trips.fare[i] = uint32_t(250 + tenths * 25 + (bits >> 20) % 2000);
        trips.tip[i] = uint32_t((bits >> 32) % 1000);
        trips.driver[i] = uint32_t(skewed(random_at(seed, 1, i), 50'000));
        trips.zone[i] = uint16_t((bits >> 44) % 263);
        trips.passengers[i] = uint8_t(1 + (bits >> 56) % 4);
    }
    return trips;
}

} // namespace

int main(int argc, char **argv) {
    Options options = init_job("filter_sort", argc, argv);
    double clock = omp_get_wtime();

    Trips trips = generate(options.bytes / BYTES_PER_TRIP, options.seed);
    report_phase("generate", lap(&clock));

    Trips shared = trips.filter([&](size_t i) { return trips.passengers[i] > 2 && trips.miles[i] > 8; });
    report_phase("filter", lap(&clock));

    Rows order = argsort(shared.fare);
    report_phase("sort", lap(&clock));

    Trips sorted = shared.take(order);
    report_phase("take", lap(&clock));

    uint64_t takings = 0, digest = 0;
    for (size_t i = 0; i < sorted.size(); i++) {
        takings += sorted.fare[i] + sorted.tip[i];
        uint64_t seconds = uint64_t(sorted.dropoff[i] - sorted.pickup[i]);
        digest += digest_pair(takings + sorted.driver[i], seconds * sorted.zone[i] + sorted.passengers[i]);
        if (i % (sorted.size() / 10) == 0) printf("fare %u miles %.1f\n", sorted.fare[i], sorted.miles[i]);
    }
    report_phase("total", lap(&clock));
    printf("takings %" PRIu64 "\ndigest %016" PRIx64 "\n", takings, digest);
}
