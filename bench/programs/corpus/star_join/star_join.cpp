// A star join of row structs: sales to customers through std::unordered_map, and to products by their dense id.

#include "../../corpus/keys/keys.h"

#include <map>
#include <unordered_map>
#include <vector>

namespace {

constexpr size_t SALES_PER_CUSTOMER = 8;
constexpr size_t CUSTOMERS_PER_PRODUCT = 2;
constexpr uint32_t NATIONS = 25, CATEGORIES = 12;

struct Customer {
    uint64_t key;
    uint32_t nation, segment;
    char name[24];
};

struct Product {
    uint32_t category, cost;
    char description[56];
};

struct Sale {
    uint64_t customer_key;
    uint32_t product, day, quantity, price;
    uint64_t receipt;
};

// With a node and a bucket of the index.
constexpr size_t BYTES_PER_CUSTOMER =
    sizeof(Customer) + 40 + sizeof(Product) / CUSTOMERS_PER_PRODUCT + SALES_PER_CUSTOMER * sizeof(Sale);

using Profits = std::map<std::pair<uint32_t, uint32_t>, int64_t>;

} // namespace

int main(int argc, char **argv) {
    Options options = init_job("star_join", argc, argv);
    uint64_t seed = options.seed;
    double clock = omp_get_wtime();

    std::vector<Customer> customers(options.bytes / BYTES_PER_CUSTOMER);
    std::vector<Product> products(customers.size() / CUSTOMERS_PER_PRODUCT);
    std::vector<Sale> sales(customers.size() * SALES_PER_CUSTOMER);
#pragma omp parallel for
    for (size_t i = 0; i < customers.size(); i++) {
        uint64_t bits = random_at(seed, 1, i);
        customers[i] = {random_at(seed, 0, i), uint32_t(bits % NATIONS), uint32_t((bits >> 32) % 5), "customer"};
    }
#pragma omp parallel for
    for (size_t i = 0; i < products.size(); i++) {
        uint64_t bits = random_at(seed, 2, i);
        products[i] = {uint32_t(bits % CATEGORIES), uint32_t((bits >> 32) % 500), "product"};
    }
#pragma omp parallel for
    for (size_t i = 0; i < sales.size(); i++) {
        uint64_t key = random_at(seed, 0, skewed(random_at(seed, 3, i), customers.size()));
        uint32_t product = uint32_t(skewed(random_at(seed, 4, i), products.size()));
        uint32_t bits = uint32_t(random_at(seed, 5, i));
        sales[i] = {key, product, bits % 730, 1 + (bits >> 10) % 9, 300 + (bits >> 16) % 700, i};
    }
    report_phase("generate", lap(&clock));

    std::unordered_map<uint64_t, uint32_t> customer_row;
    customer_row.reserve(customers.size());
    for (size_t i = 0; i < customers.size(); i++) customer_row.emplace(customers[i].key, uint32_t(i));
    report_phase("build", lap(&clock));

    Profits profits;
#pragma omp parallel
    {
        Profits own;
#pragma omp for schedule(static) nowait
        for (size_t i = 0; i < sales.size(); i++) {
            const Sale &sale = sales[i];
            if (sale.day < 100) continue;
            auto found = customer_row.find(sale.customer_key);
            if (found == customer_row.end()) continue;
            const Customer &customer = customers[found->second];
            if (customer.segment == 0) continue;
            const Product &product = products[sale.product];
            own[{customer.nation, product.category}] += (int64_t(sale.price) - product.cost) * sale.quantity;
        }
#pragma omp critical
        for (const auto &[group, profit] : own) profits[group] += profit;
    }
    report_phase("probe", lap(&clock));

    for (const auto &[group, profit] : profits) {
        printf("nation %u category %u profit %" PRId64 "\n", group.first, group.second, profit);
    }
}
