// Inventory accounting: replays a year of stock movements with first-in, first-out costing,
// values what is left by age, and gives the products their ABC classes.
#include <algorithm>
#include <array>
#include <atomic>
#include <cinttypes>
#include <cstdio>
#include <functional>
#include <list>
#include <map>
#include <numeric>
#include <thread>
#include <unordered_map>
#include <vector>

#include "job.h"
#include "rng.h"

namespace {

// Peak bytes for each movement, with its share of the ledgers.
constexpr size_t kBytesPerMovement = 36, kMovementsPerProduct = 100;
constexpr size_t kDays = 360, kSites = 12, kShards = 1024, kQuarters = 4;

enum class Kind : uint8_t { Receipt, Sale, WriteOff };

struct Movement {
    uint64_t document;
    uint32_t product, quantity, unit_cents;
    uint16_t day;
    uint8_t site;
    Kind kind;
};

// One day's movements and, once they are partitioned, where each shard's rows start.
struct Journal {
    std::vector<Movement> movements;
    std::array<size_t, kShards + 1> starts{};
};

struct Lot {
    uint32_t quantity, unit_cents;
    uint16_t received;
};

struct Product {
    std::map<uint8_t, std::list<Lot>> lots_by_site; // oldest first
    int64_t revenue = 0, cost_of_sales = 0, written_off = 0, units_short = 0;
};

using Ledger = std::unordered_map<uint32_t, Product>;

template <class Body> void parallel_for(size_t count, int threads, Body body) {
    std::atomic<size_t> next{0};
    std::vector<std::thread> workers;
    for (int t = 0; t < threads; t++) {
        workers.emplace_back([&] {
            for (size_t i = next++; i < count; i = next++) body(i);
        });
    }
    for (auto &worker : workers) worker.join();
}

std::vector<Movement> generate_day(uint64_t seed, size_t day, size_t count, size_t products) {
    Rng rng = rng_for(seed, 1, day);
    std::vector<Movement> movements(count);
    uint64_t document = day * count;
    for (Movement &m : movements) {
        const uint64_t draw = rng_below(&rng, 100);
        m.kind = draw < 22 ? Kind::Receipt : draw < 98 ? Kind::Sale : Kind::WriteOff;
        m.document = document++;
        m.day = day;
        m.product = rng_skewed(&rng, products);
        m.site = (m.product + rng_below(&rng, 6)) % kSites;
        m.quantity = 1 + rng_below(&rng, m.kind == Kind::Receipt ? 36 : 8);
        const uint64_t base_cents = 100 + hash2(seed, m.product) % 8000;
        const uint64_t percent = (m.kind == Kind::Sale ? 130 : 90) + rng_below(&rng, 20);
        m.unit_cents = base_cents * percent / 100;
    }
    return movements;
}

// Groups the movements by shard, keeping their order of posting.
void partition(Journal &journal) {
    const std::vector<Movement> posted = journal.movements;
    for (const Movement &m : posted) journal.starts[mix(m.product) % kShards + 1]++;
    std::partial_sum(journal.starts.begin(), journal.starts.end(), journal.starts.begin());
    auto next = journal.starts;
    for (const Movement &m : posted) journal.movements[next[mix(m.product) % kShards]++] = m;
}

void post(Product &product, const Movement &m) {
    auto &lots = product.lots_by_site[m.site];
    if (m.kind == Kind::Receipt) {
        lots.push_back({m.quantity, m.unit_cents, m.day});
        return;
    }
    uint32_t wanted = m.quantity;
    int64_t cost = 0;
    while (wanted > 0 && !lots.empty()) {
        Lot &oldest = lots.front();
        const uint32_t taken = std::min(wanted, oldest.quantity);
        cost += int64_t{taken} * oldest.unit_cents;
        wanted -= taken;
        oldest.quantity -= taken;
        if (oldest.quantity == 0) lots.pop_front();
    }
    if (m.kind == Kind::Sale) {
        product.revenue += int64_t{m.quantity - wanted} * m.unit_cents;
        product.cost_of_sales += cost;
        product.units_short += wanted;
    } else {
        product.written_off += cost;
    }
}

uint64_t report_ageing(const std::vector<Ledger> &ledgers, int threads) {
    using Values = std::array<std::array<int64_t, kQuarters>, kSites>;
    std::vector<Values> by_shard(ledgers.size());
    parallel_for(ledgers.size(), threads, [&](size_t shard) {
        for (const auto &entry : ledgers[shard]) {
            for (const auto &[site, lots] : entry.second.lots_by_site) {
                for (const Lot &lot : lots) {
                    const size_t age = (kDays - 1 - lot.received) * kQuarters / kDays;
                    by_shard[shard][site][age] += int64_t{lot.quantity} * lot.unit_cents;
                }
            }
        }
    });
    uint64_t digest = 0;
    std::printf("stock_by_age");
    for (size_t age = 0; age < kQuarters; age++) {
        int64_t total = 0;
        for (size_t site = 0; site < kSites; site++) {
            int64_t cents = 0;
            for (const Values &values : by_shard) cents += values[site][age];
            digest += hash2(hash2(site, age), cents);
            total += cents;
        }
        std::printf(" %" PRId64, total);
    }
    std::printf("\n");
    return digest;
}

// Class A makes up the first 80% of the cost of sales, B the next 15%, and C the rest.
uint64_t report_classes(const std::vector<Ledger> &ledgers) {
    std::vector<std::pair<int64_t, uint32_t>> ranked;
    int64_t total = 0, running = 0;
    uint64_t digest = 0;
    for (const Ledger &ledger : ledgers) {
        for (const auto &[id, p] : ledger) {
            ranked.emplace_back(p.cost_of_sales, id);
            total += p.cost_of_sales;
            digest += hash2(hash2(id, p.revenue), hash2(p.written_off, p.units_short));
        }
    }
    std::sort(ranked.begin(), ranked.end(), std::greater<>());
    size_t sizes[3] = {};
    for (const auto &[cost, id] : ranked) {
        const int grade = running * 100 < total * 80 ? 0 : running * 100 < total * 95 ? 1 : 2;
        running += cost;
        sizes[grade]++;
        digest += hash2(hash2(id, grade), cost);
    }
    std::printf("cost_of_sales %" PRId64 " A %zu B %zu C %zu\n", total, sizes[0], sizes[1],
                sizes[2]);
    return digest;
}

} // namespace

int main(int argc, char **argv) {
    const Job job = job_start(argc, argv);
    const size_t count = job.bytes / kBytesPerMovement, products = count / kMovementsPerProduct;

    std::vector<Journal> journals(kDays);
    parallel_for(kDays, job.threads, [&](size_t day) {
        journals[day].movements = generate_day(job.seed, day, count / kDays, products);
    });
    phase_done("generate");

    parallel_for(kDays, job.threads, [&](size_t day) { partition(journals[day]); });
    phase_done("partition");

    std::vector<Ledger> ledgers(kShards);
    parallel_for(kShards, job.threads, [&](size_t shard) {
        for (const Journal &journal : journals) {
            for (size_t row = journal.starts[shard]; row < journal.starts[shard + 1]; row++) {
                const Movement &m = journal.movements[row];
                post(ledgers[shard][m.product], m);
            }
        }
    });
    phase_done("replay");

    const uint64_t ageing = report_ageing(ledgers, job.threads);
    phase_done("ageing");
    const uint64_t classes = report_classes(ledgers);
    phase_done("classes");

    std::printf("digest %016" PRIx64 "\n", hash2(ageing, classes));
}
