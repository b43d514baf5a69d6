// Groups line items by order. Each thread owns a share of the keys, and sums them in its own growing hash table.

#include "../../corpus/keys/keys.h"

#include <algorithm>
#include <thread>
#include <vector>

namespace {

constexpr size_t ITEMS_PER_ORDER = 6;

struct Items {
    std::vector<uint64_t> order;
    std::vector<uint32_t> price, quantity, day;
};

struct Total {
    uint64_t order = 0; // zero while the slot is empty
    uint64_t revenue = 0;
    uint32_t items = 0, last_day = 0;
};

// Its items, and about two slots.
constexpr size_t BYTES_PER_ORDER = ITEMS_PER_ORDER * 20 + 2 * sizeof(Total);

class Totals {
public:
    Total &operator[](uint64_t order) {
        if (4 * used_ >= 3 * slots_.size()) grow();
        Total &total = find(order);
        if (!total.order) total.order = order, used_++;
        return total;
    }

    const std::vector<Total> &slots() const { return slots_; }

private:
    Total &find(uint64_t order) {
        size_t mask = slots_.size() - 1, slot = mix(order) & mask;
        while (slots_[slot].order && slots_[slot].order != order) slot = (slot + 1) & mask;
        return slots_[slot];
    }

    void grow() {
        std::vector<Total> old(2 * slots_.size());
        old.swap(slots_);
        for (const Total &total : old) {
            if (total.order) find(total.order) = total;
        }
    }

    std::vector<Total> slots_ = std::vector<Total>(1024);
    size_t used_ = 0;
};

Items generate(size_t order_count, uint64_t seed) {
    size_t count = order_count * ITEMS_PER_ORDER;
    Items items{std::vector<uint64_t>(count), std::vector<uint32_t>(count), std::vector<uint32_t>(count),
                std::vector<uint32_t>(count)};
#pragma omp parallel for
    for (size_t i = 0; i < count; i++) {
        uint64_t bits = random_at(seed, 2, i);
        items.order[i] = random_at(seed, 0, skewed(random_at(seed, 1, i), order_count)) | 1;
        items.price[i] = uint32_t(1 + bits % 10'000);
        items.quantity[i] = uint32_t(1 + (bits >> 20) % 20);
        items.day[i] = uint32_t((bits >> 40) % 365);
    }
    return items;
}

} // namespace

int main(int argc, char **argv) {
    Options options = init_job("order_totals", argc, argv);
    double clock = omp_get_wtime();

    Items items = generate(options.bytes / BYTES_PER_ORDER, options.seed);
    report_phase("generate", lap(&clock));

    std::vector<Totals> shares(omp_get_max_threads());
    std::vector<std::thread> threads;
    for (size_t share = 0; share < shares.size(); share++) {
        threads.emplace_back([&, share] {
            Totals totals;
            for (size_t i = 0; i < items.order.size(); i++) {
                if (below(items.order[i], shares.size()) != share) continue;
                Total &total = totals[items.order[i]];
                total.revenue += uint64_t(items.price[i]) * items.quantity[i];
                total.items++;
                total.last_day = std::max(total.last_day, items.day[i]);
            }
            shares[share] = std::move(totals);
        });
    }
    for (std::thread &thread : threads) thread.join();
    report_phase("group", lap(&clock));

    uint64_t orders = 0, largest = 0, digest = 0;
    for (const Totals &totals : shares) {
        for (const Total &total : totals.slots()) {
            if (!total.order) continue;
            orders++;
            largest = std::max(largest, total.revenue);
            digest += digest_pair(total.order, total.revenue + uint64_t(total.items) * total.last_day);
        }
    }
    report_phase("report", lap(&clock));
    printf("orders %" PRIu64 "\nlargest %" PRIu64 "\ndigest %016" PRIx64 "\n", orders, largest, digest);
}
