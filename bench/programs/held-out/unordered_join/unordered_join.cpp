// Joins payments to customers through std::unordered_map, and totals them by country.

#include "../../corpus/keys/keys.h"

#include <array>
#include <unordered_map>
#include <vector>

namespace {

constexpr size_t PAYMENTS_PER_CUSTOMER = 3;
constexpr size_t COUNTRIES = 40;
constexpr size_t SHARDS = 16;

struct Customer {
    uint64_t id;
    uint32_t country;
    uint32_t credit_limit;
    std::array<char, 32> name;
};

struct Payment {
    uint64_t customer_id;
    uint64_t time;
    uint32_t cents;
    uint32_t merchant;
};

struct Alert {
    uint64_t customer_id;
    uint64_t time;
};

// A customer, its node and bucket in the index, and its payments.
constexpr size_t BYTES_PER_CUSTOMER = sizeof(Customer) + 32 + 8 + PAYMENTS_PER_CUSTOMER * sizeof(Payment);

// Sharded, so that threads can build it without locks.
class CustomerIndex {
public:
    explicit CustomerIndex(const std::vector<Customer> &customers) {
#pragma omp parallel for schedule(dynamic)
        for (size_t s = 0; s < SHARDS; s++) {
            auto &shard = shards_[s];
            shard.reserve(customers.size() / SHARDS);
            for (const Customer &customer : customers)
                if (customer.id % SHARDS == s) shard.emplace(customer.id, &customer);
        }
    }

    const Customer *find(uint64_t id) const {
        const auto &shard = shards_[id % SHARDS];
        auto found = shard.find(id);
        return found == shard.end() ? nullptr : found->second;
    }

private:
    std::array<std::unordered_map<uint64_t, const Customer *>, SHARDS> shards_;
};

} // namespace

int main(int argc, char **argv) {
    Options options = init_job("unordered_join", argc, argv);
    double clock = omp_get_wtime();

    std::vector<Customer> customers(options.bytes / BYTES_PER_CUSTOMER);
    std::vector<Payment> payments(customers.size() * PAYMENTS_PER_CUSTOMER);
#pragma omp parallel for
    for (size_t i = 0; i < customers.size(); i++) {
        uint64_t bits = random_at(options.seed, 1, i);
        customers[i].id = random_at(options.seed, 0, i);
        customers[i].country = bits % COUNTRIES;
        customers[i].credit_limit = 99'900 + (bits >> 32) % 100;
        customers[i].name.fill('a' + bits % 26);
    }
#pragma omp parallel for
    for (size_t i = 0; i < payments.size(); i++) {
        uint64_t customer = skewed(random_at(options.seed, 2, i), customers.size() + customers.size() / 50);
        uint64_t bits = random_at(options.seed, 3, i);
        payments[i] = {random_at(options.seed, 0, customer), i, uint32_t(bits % 100'000), uint32_t(bits >> 48)};
    }
    report_phase("generate", lap(&clock));

    CustomerIndex index(customers);
    report_phase("build", lap(&clock));

    uint64_t cents[COUNTRIES] = {};
    size_t unknown = 0;
    std::vector<Alert> alerts;
#pragma omp parallel for schedule(dynamic, 4096) reduction(+ : cents[:COUNTRIES], unknown)
    for (size_t i = 0; i < payments.size(); i++) {
        const Payment &payment = payments[i];
        const Customer *customer = index.find(payment.customer_id);
        if (!customer) {
            unknown++;
            continue;
        }
        cents[customer->country] += payment.cents;
        if (payment.cents > customer->credit_limit) {
#pragma omp critical
            alerts.push_back({customer->id, payment.time});
        }
    }
    report_phase("probe", lap(&clock));

    for (size_t country = 0; country < COUNTRIES; country++)
        printf("country %zu cents %" PRIu64 "\n", country, cents[country]);
    uint64_t digest = 0;
    for (const Alert &alert : alerts) digest += digest_pair(alert.customer_id, alert.time);
    printf("unknown %zu\nalerts %zu digest %016" PRIx64 "\n", unknown, alerts.size(), digest);
}
