// A star schema, held as one vector for each column.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

constexpr uint32_t kDays = 360, kRegions = 24, kCategories = 120;
constexpr uint32_t kNoRow = UINT32_MAX;

struct Customers {
    std::vector<uint8_t> region;
    size_t size() const { return region.size(); }
};

struct Products {
    std::vector<uint16_t> category;
    std::vector<uint32_t> cost_cents;
};

struct Orders {
    std::vector<uint64_t> key;
    std::vector<uint32_t> customer;
    std::vector<uint16_t> day;
    std::vector<uint8_t> cancelled;
    size_t size() const { return key.size(); }
};

struct Lines {
    std::vector<uint64_t> order_key;
    std::vector<uint32_t> product, price_cents;
    std::vector<uint16_t> quantity;
    std::vector<uint8_t> discount_percent;
    size_t size() const { return order_key.size(); }
    int64_t net_cents(size_t row) const {
        return int64_t{price_cents[row]} * quantity[row] * (100 - discount_percent[row]) / 100;
    }
};

struct Warehouse {
    Customers customers;
    Products products;
    Orders orders;
    Lines lines;
};

Warehouse generate(uint64_t seed, size_t orders);

// For each line, the row of its order, or kNoRow if that was cancelled.
std::vector<uint32_t> join_orders(const Lines &lines, const Orders &orders);

// Each report prints a summary and returns a digest of its full result.
uint64_t report_margins(const Warehouse &w, const std::vector<uint32_t> &order_row);
uint64_t report_deciles(const Warehouse &w, const std::vector<uint32_t> &order_row);
