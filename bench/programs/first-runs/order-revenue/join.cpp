// A chained hash join whose table holds only row numbers.
#include <atomic>

#include "rng.h"
#include "tables.hpp"

std::vector<uint32_t> join_orders(const Lines &lines, const Orders &orders) {
    std::vector<std::atomic<uint32_t>> heads(2 * orders.size());
    std::vector<uint32_t> next(orders.size());
    const auto bucket = [&](uint64_t key) { return mix(key) % heads.size(); };

#pragma omp parallel for
    for (size_t b = 0; b < heads.size(); b++) heads[b].store(kNoRow, std::memory_order_relaxed);

#pragma omp parallel for
    for (size_t row = 0; row < orders.size(); row++) {
        if (!orders.cancelled[row])
            next[row] = heads[bucket(orders.key[row])].exchange(row, std::memory_order_relaxed);
    }

    std::vector<uint32_t> order_row(lines.size());
#pragma omp parallel for
    for (size_t i = 0; i < lines.size(); i++) {
        const uint64_t key = lines.order_key[i];
        uint32_t row = heads[bucket(key)].load(std::memory_order_relaxed);
        while (row != kNoRow && orders.key[row] != key) row = next[row];
        order_row[i] = row;
    }
    return order_row;
}
