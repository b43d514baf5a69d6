// Sums trips by route in std::unordered_maps behind sharded mutexes, then joins each trip back to its route's mean.

#include "../../corpus/keys/keys.h"

#include <mutex>
#include <unordered_map>
#include <vector>

namespace {

constexpr size_t SHARDS = 256, TRIPS_PER_ROUTE = 3;
// Measured: a trip, and its share of the nodes and buckets.
constexpr size_t BYTES_PER_TRIP = 31;

struct Trip {
    uint64_t route;
    uint32_t seconds, fare;
};

struct Totals {
    uint64_t seconds = 0, fare = 0, trips = 0;
};

class Table {
public:
    void add(const Trip &trip) {
        Shard &shard = shards_[mix(trip.route) % SHARDS];
        std::lock_guard<std::mutex> guard(shard.lock);
        Totals &totals = shard.map[trip.route];
        totals.seconds += trip.seconds;
        totals.fare += trip.fare;
        totals.trips++;
    }

    const Totals &at(uint64_t route) const { return shards_[mix(route) % SHARDS].map.at(route); }

    template <class Visit> void visit(size_t shard, Visit visit) const {
        for (const auto &[route, totals] : shards_[shard].map) visit(route, totals);
    }

private:
    struct Shard {
        std::mutex lock;
        std::unordered_map<uint64_t, Totals> map;
    };
    std::vector<Shard> shards_ = std::vector<Shard>(SHARDS);
};

} // namespace

int main(int argc, char **argv) {
    Options options = init_job("shard_totals", argc, argv);
    uint64_t seed = options.seed;
    double clock = omp_get_wtime();

    std::vector<Trip> trips(options.bytes / BYTES_PER_TRIP);
#pragma omp parallel for
    for (size_t i = 0; i < trips.size(); i++) {
        uint64_t route = random_at(seed, 0, skewed(random_at(seed, 1, i), trips.size() / TRIPS_PER_ROUTE));
        uint64_t bits = random_at(seed, 2, i);
        trips[i] = {route, uint32_t(60 + bits % 3000), uint32_t((bits >> 32) % 8000)};
    }
    report_phase("generate", lap(&clock));

    Table table;
#pragma omp parallel for schedule(static)
    for (size_t i = 0; i < trips.size(); i++) table.add(trips[i]);
    report_phase("group", lap(&clock));

    uint64_t slow = 0;
#pragma omp parallel for reduction(+ : slow)
    for (size_t i = 0; i < trips.size(); i++) {
        const Totals &totals = table.at(trips[i].route);
        slow += trips[i].seconds * totals.trips > totals.seconds;
    }
    report_phase("compare", lap(&clock));

    uint64_t routes = 0, digest = 0;
#pragma omp parallel for schedule(dynamic) reduction(+ : routes, digest)
    for (size_t shard = 0; shard < SHARDS; shard++) {
        table.visit(shard, [&](uint64_t route, const Totals &totals) {
            routes++;
            digest += digest_pair(route, totals.fare * totals.trips);
        });
    }
    report_phase("report", lap(&clock));
    printf("routes %" PRIu64 "\nslow %" PRIu64 "\ndigest %016" PRIx64 "\n", routes, slow, digest);
}
