#include "rng.h"
#include "tables.hpp"

template <class... Columns> static void resize(size_t rows, Columns &...columns) {
    (columns.resize(rows), ...);
}

Warehouse generate(uint64_t seed, size_t orders) {
    const size_t customers = orders / 6, products = orders / 40;
    Warehouse w;
    Rng dimensions = rng_for(seed, 1, 0);
    w.customers.region.resize(customers);
    for (auto &region : w.customers.region) region = rng_skewed(&dimensions, kRegions);
    for (size_t p = 0; p < products; p++) {
        w.products.category.push_back(rng_skewed(&dimensions, kCategories));
        w.products.cost_cents.push_back(100 + rng_below(&dimensions, 9000));
    }

    std::vector<size_t> first_line(orders + 1);
    for (size_t i = 0; i < orders; i++)
        first_line[i + 1] = first_line[i] + 1 + rng_below(&dimensions, 7);
    Orders &o = w.orders;
    Lines &l = w.lines;
    resize(orders, o.key, o.customer, o.day, o.cancelled);
    resize(first_line.back(), l.order_key, l.product, l.price_cents, l.quantity,
           l.discount_percent);

#pragma omp parallel for
    for (size_t i = 0; i < orders; i++) {
        Rng rng = rng_for(seed, 2, i);
        o.key[i] = hash2(seed, i);
        o.customer[i] = rng_skewed(&rng, customers);
        o.day[i] = i * kDays / orders;
        o.cancelled[i] = rng_below(&rng, 25) == 0;
        for (size_t row = first_line[i]; row < first_line[i + 1]; row++) {
            const size_t product = rng_skewed(&rng, products);
            l.order_key[row] = o.key[i];
            l.product[row] = product;
            l.price_cents[row] = w.products.cost_cents[product] * (115 + rng_below(&rng, 60)) / 100;
            l.quantity[row] = 1 + rng_below(&rng, 6);
            l.discount_percent[row] = 5 * rng_below(&rng, 6);
        }
    }
    return w;
}
