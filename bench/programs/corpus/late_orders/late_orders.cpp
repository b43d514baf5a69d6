// A three-way join in the style of TPC-H's third query: the revenue of one segment's unshipped orders.

#include "../../corpus/keys/keys.h"

#include <algorithm>
#include <numeric>
#include <vector>

namespace {

constexpr size_t ORDERS_PER_CUSTOMER = 10, ITEMS_PER_ORDER = 4;
constexpr uint32_t CUTOFF_DAY = 1200, NONE = UINT32_MAX;

struct Customer {
    uint64_t key;
    uint32_t segment, nation;
    char name[48];
};

struct Order {
    uint64_t key;
    uint32_t customer, day, priority, clerk;
    int64_t total;
};

struct Item {
    uint64_t order;
    uint32_t part, ship_day, price, discount;
};

// Maps an order's key to its row. Buckets are laid out one after another, by a counting sort.
class Index {
public:
    Index(const std::vector<Order> &orders, const std::vector<uint32_t> &rows) : starts_(rows.size() + 2), entries_(rows.size()) {
        for (uint32_t row : rows) starts_[bucket(orders[row].key) + 1]++;
        std::partial_sum(starts_.begin(), starts_.end(), starts_.begin());
        std::vector<uint32_t> next(starts_);
        for (uint32_t row : rows) entries_[next[bucket(orders[row].key)]++] = {orders[row].key, row};
    }

    uint32_t find(uint64_t key) const {
        size_t at = bucket(key);
        for (uint32_t i = starts_[at]; i < starts_[at + 1]; i++) {
            if (entries_[i].key == key) return entries_[i].row;
        }
        return NONE;
    }

private:
    struct Entry {
        uint64_t key;
        uint32_t row;
    };

    size_t bucket(uint64_t key) const { return below(mix(key), starts_.size() - 1); }

    std::vector<uint32_t> starts_;
    std::vector<Entry> entries_;
};

constexpr size_t BYTES_PER_ORDER = sizeof(Customer) / ORDERS_PER_CUSTOMER + sizeof(Order) + ITEMS_PER_ORDER * sizeof(Item) + 20;

} // namespace

int main(int argc, char **argv) {
    Options options = init_job("late_orders", argc, argv);
    size_t order_count = options.bytes / BYTES_PER_ORDER;
    double clock = omp_get_wtime();

    std::vector<Customer> customers(order_count / ORDERS_PER_CUSTOMER);
    std::vector<Order> orders(order_count);
    std::vector<Item> items(order_count * ITEMS_PER_ORDER);
#pragma omp parallel for
    for (size_t i = 0; i < customers.size(); i++) {
        uint64_t bits = random_at(options.seed, 0, i);
        customers[i] = {i, uint32_t(bits % 2), uint32_t((bits >> 8) % 25), {}};
        snprintf(customers[i].name, sizeof customers[i].name, "Customer#%09zu", i);
    }
#pragma omp parallel for
    for (size_t i = 0; i < orders.size(); i++) {
        uint64_t bits = random_at(options.seed, 1, i);
        uint32_t customer = uint32_t(skewed(random_at(options.seed, 2, i), customers.size()));
        orders[i] = {random_at(options.seed, 3, i), customer, uint32_t(bits % 1500), uint32_t((bits >> 16) % 5), uint32_t(bits >> 48), 0};
    }
#pragma omp parallel for
    for (size_t i = 0; i < items.size(); i++) {
        uint64_t bits = random_at(options.seed, 4, i), order = below(random_at(options.seed, 5, i), order_count);
        items[i] = {random_at(options.seed, 3, order), uint32_t(bits >> 40), uint32_t(bits % 2400), uint32_t((bits >> 12) % 9000), uint32_t((bits >> 32) % 11)};
    }
    report_phase("generate", lap(&clock));

    std::vector<uint32_t> wanted;
    for (size_t i = 0; i < orders.size(); i++) {
        if (orders[i].day < CUTOFF_DAY && customers[orders[i].customer].segment == 1) wanted.push_back(uint32_t(i));
    }
    Index index(orders, wanted);
    report_phase("build", lap(&clock));

#pragma omp parallel for schedule(dynamic, 4096)
    for (size_t i = 0; i < items.size(); i++) {
        const Item &item = items[i];
        if (item.ship_day <= CUTOFF_DAY) continue;
        uint32_t row = index.find(item.order);
        if (row == NONE) continue;
#pragma omp atomic
        orders[row].total += int64_t(item.price) * (100 - item.discount);
    }
    report_phase("probe", lap(&clock));

    auto is_larger = [&](uint32_t a, uint32_t b) { return orders[a].total != orders[b].total ? orders[a].total > orders[b].total : a < b; };
    size_t shown = std::min<size_t>(10, wanted.size());
    std::partial_sort(wanted.begin(), wanted.begin() + shown, wanted.end(), is_larger);
    report_phase("rank", lap(&clock));
    for (size_t i = 0; i < shown; i++) {
        const Order &order = orders[wanted[i]];
        printf("%016" PRIx64 " %s %" PRId64 "\n", order.key, customers[order.customer].name, order.total);
    }
}
