// Iterates over a hash table of lists of row numbers. Sorts each list by its rows, and compares each row with the one before.
#include <algorithm>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <tuple>
#include <unordered_map>
#include <vector>

struct Order {
    uint64_t day, cents, rest[4];
};

static uint64_t mix(uint64_t x) {
    x = (x + 1) * 0x9e3779b97f4a7c15;
    return (x ^ x >> 32) * 0xbf58476d1ce4e5b9 >> 16;
}

int main(int, char **argv) {
    uint64_t rows = atol(argv[1]), repeats = 0;
    std::vector<Order> orders(rows);
    for (uint64_t row = 0; row < rows; row++) orders[row] = {mix(row) % 365, mix(row) % 9999, {}};

    std::unordered_map<uint64_t, std::vector<uint32_t>> by_customer(rows / 8);
    for (uint64_t customer = 0; customer < rows / 12; customer++) {
        std::vector<uint32_t> list(1 + mix(customer) % 23);
        for (size_t at = 0; at < list.size(); at++) list[at] = mix(customer * 32 + at) % rows;
        by_customer.emplace(mix(customer), std::move(list));
    }

    for (auto &[customer, list] : by_customer) {
        std::sort(list.begin(), list.end(), [&](uint32_t a, uint32_t b) {
            return std::tie(orders[a].day, a) < std::tie(orders[b].day, b);
        });
        for (size_t at = 1; at < list.size(); at++)
            repeats = repeats * 3 + (orders[list[at]].day - orders[list[at - 1]].day < 7);
    }
    printf("%lx\n", repeats);
}
