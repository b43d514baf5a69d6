#include <algorithm>
#include <functional>
#include <iostream>

#include "rng.h"
#include "tables.hpp"

// Revenue and year-to-date margin by region, category and month.
uint64_t report_margins(const Warehouse &w, const std::vector<uint32_t> &order_row) {
    struct Cell {
        int64_t revenue = 0, cost = 0;
    };
    constexpr size_t kMonths = kDays / 30;
    std::vector<Cell> cube(kRegions * kCategories * kMonths);
#pragma omp parallel
    {
        std::vector<Cell> local(cube.size());
#pragma omp for nowait
        for (size_t i = 0; i < w.lines.size(); i++) {
            const uint32_t order = order_row[i], product = w.lines.product[i];
            if (order == kNoRow) continue;
            const size_t region = w.customers.region[w.orders.customer[order]];
            const size_t series = region * kCategories + w.products.category[product];
            Cell &cell = local[series * kMonths + w.orders.day[order] / 30];
            cell.revenue += w.lines.net_cents(i);
            cell.cost += int64_t{w.products.cost_cents[product]} * w.lines.quantity[i];
        }
#pragma omp critical
        for (size_t c = 0; c < cube.size(); c++) {
            cube[c].revenue += local[c].revenue;
            cube[c].cost += local[c].cost;
        }
    }
    Cell total;
    int64_t to_date = 0;
    uint64_t digest = 0;
    for (size_t c = 0; c < cube.size(); c++) {
        if (c % kMonths == 0) to_date = 0;
        to_date += cube[c].revenue - cube[c].cost;
        total.revenue += cube[c].revenue;
        total.cost += cube[c].cost;
        digest += hash2(hash2(c, cube[c].revenue), to_date);
    }
    std::cout << "revenue " << total.revenue << " margin " << total.revenue - total.cost << '\n';
    return digest;
}

// NTILE(10) OVER (PARTITION BY region ORDER BY spend DESC) of the customers who bought.
uint64_t report_deciles(const Warehouse &w, const std::vector<uint32_t> &order_row) {
    std::vector<int64_t> order_total(w.orders.size());
#pragma omp parallel for
    for (size_t i = 0; i < w.lines.size(); i++) {
        if (order_row[i] == kNoRow) continue;
#pragma omp atomic
        order_total[order_row[i]] += w.lines.net_cents(i);
    }
    std::vector<int64_t> spend(w.customers.size());
    for (size_t o = 0; o < w.orders.size(); o++) spend[w.orders.customer[o]] += order_total[o];

    std::vector<std::vector<std::pair<int64_t, uint32_t>>> regions(kRegions);
    for (size_t c = 0; c < spend.size(); c++)
        if (spend[c] > 0) regions[w.customers.region[c]].emplace_back(spend[c], c);

    uint64_t digest = 0, buyers = 0, top_spend = 0;
#pragma omp parallel for schedule(dynamic) reduction(+ : digest, buyers, top_spend)
    for (size_t r = 0; r < kRegions; r++) {
        auto &ranked = regions[r];
        std::sort(ranked.begin(), ranked.end(), std::greater<>());
        buyers += ranked.size();
        for (size_t rank = 0; rank < ranked.size(); rank++) {
            const auto [cents, customer] = ranked[rank];
            const size_t decile = rank * 10 / ranked.size();
            if (decile == 0) top_spend += cents;
            digest += hash2(hash2(customer, cents), decile);
        }
    }
    std::cout << "buyers " << buyers << " top_decile_spend " << top_spend << '\n';
    return digest;
}
