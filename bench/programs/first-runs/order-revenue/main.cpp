// Retail reporting: joins order lines to their dimensions, for margins and customer deciles.
#include <omp.h>

#include <cinttypes>
#include <cstdio>

#include "job.h"
#include "rng.h"
#include "tables.hpp"

// Peak bytes for each order, with its lines and its share of the working tables.
constexpr size_t kBytesPerOrder = 120;

int main(int argc, char **argv) {
    const Job job = job_start(argc, argv);
    omp_set_num_threads(job.threads);

    const Warehouse w = generate(job.seed, job.bytes / kBytesPerOrder);
    std::printf("orders %zu lines %zu\n", w.orders.size(), w.lines.size());
    phase_done("generate");
    const auto order_row = join_orders(w.lines, w.orders);
    phase_done("join");
    const uint64_t margins = report_margins(w, order_row);
    phase_done("margins");
    const uint64_t deciles = report_deciles(w, order_row);
    phase_done("deciles");

    std::printf("digest %016" PRIx64 "\n", hash2(margins, deciles));
}
