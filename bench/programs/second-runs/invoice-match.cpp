// The three-way match of accounts payable: each invoice line against its order line, and against the goods that were received.
#include <algorithm>
#include <boost/multi_index/hashed_index.hpp>
#include <boost/multi_index/member.hpp>
#include <boost/multi_index_container.hpp>
#include <cstdio>
#include <map>
#include <omp.h>
#include <vector>

#include "job.h"
#include "rng.h"

struct OrderLine {
    uint64_t number;
    uint32_t supplier, quantity, unit_cents;
    mutable uint32_t received;
};

struct Receipt {
    uint64_t order_line;
    uint32_t quantity, day;
};

struct InvoiceLine {
    uint64_t number, order_line;
    uint32_t supplier, quantity, unit_cents, day;
};

struct Dispute {
    uint32_t supplier, reason;
    uint64_t invoice, cents;
};

using Orders = boost::multi_index_container<
    OrderLine, boost::multi_index::indexed_by<boost::multi_index::hashed_unique<boost::multi_index::member<OrderLine, uint64_t, &OrderLine::number>>>>;

constexpr size_t BYTES_PER_ORDER_LINE = 205, SUPPLIERS = 200000;

static OrderLine order_line(uint64_t seed, size_t row) {
    Rng rng = rng_for(seed, 1, row);
    return {hash2(seed, row), uint32_t(rng_skewed(&rng, SUPPLIERS)), uint32_t(20 + rng_below(&rng, 80)), uint32_t(100 + rng_below(&rng, 9000)), 0};
}

int main(int argc, char **argv) {
    Job job = job_start(argc, argv);
    omp_set_num_threads(job.threads);
    size_t count = job.bytes / BYTES_PER_ORDER_LINE;
    std::vector<Receipt> receipts(3 * count);
    std::vector<InvoiceLine> invoices(2 * count);
#pragma omp parallel for
    for (size_t row = 0; row < receipts.size(); row++) {
        Rng rng = rng_for(job.seed, 2, row);
        size_t order = rng_below(&rng, 5) ? rng_below(&rng, count) : rng_skewed(&rng, count);
        receipts[row] = {hash2(job.seed, order), uint32_t(10 + rng_below(&rng, 40)), uint32_t(rng_below(&rng, 90))};
    }
#pragma omp parallel for
    for (size_t row = 0; row < invoices.size(); row++) {
        Rng rng = rng_for(job.seed, 3, row);
        OrderLine order = order_line(job.seed, rng_below(&rng, count + count / 100));
        uint32_t surcharge = rng_below(&rng, 30) ? 0 : rng_below(&rng, 500);
        invoices[row] = {row, order.number, order.supplier, uint32_t(1 + rng_below(&rng, 12)), order.unit_cents + surcharge, uint32_t(rng_below(&rng, 90))};
    }
    phase_done("load");

    Orders orders;
    orders.reserve(count);
    for (size_t row = 0; row < count; row++) orders.insert(order_line(job.seed, row));
    phase_done("index");

#pragma omp parallel for
    for (const Receipt &receipt : receipts) {
        if (auto order = orders.find(receipt.order_line); order != orders.end()) {
#pragma omp atomic
            order->received += receipt.quantity;
        }
    }
    phase_done("receive");

    std::vector<Dispute> disputes;
#pragma omp parallel
    {
        std::vector<Dispute> own;
#pragma omp for nowait
        for (const InvoiceLine &line : invoices) {
            auto order = orders.find(line.order_line);
            uint64_t cents = uint64_t(line.quantity) * line.unit_cents;
            if (order == orders.end()) own.push_back({line.supplier, 0, line.number, cents});
            else if (line.quantity > order->received) own.push_back({line.supplier, 1, line.number, cents});
            else if (line.unit_cents > order->unit_cents) own.push_back({line.supplier, 2, line.number, cents - uint64_t(line.quantity) * order->unit_cents});
        }
#pragma omp critical
        disputes.insert(disputes.end(), own.begin(), own.end());
    }
    phase_done("match");

    std::sort(disputes.begin(), disputes.end(), [](const Dispute &a, const Dispute &b) { return std::tie(a.supplier, a.invoice) < std::tie(b.supplier, b.invoice); });
    std::map<uint32_t, uint64_t> cents_by_reason;
    uint64_t digest = 0;
    for (const Dispute &dispute : disputes) {
        cents_by_reason[dispute.reason] += dispute.cents;
        digest = hash2(digest, dispute.invoice + dispute.cents + invoices[dispute.invoice].day);
    }
    phase_done("report");
    for (auto [reason, cents] : cents_by_reason) printf("reason %u: %lu cents\n", reason, cents);
    printf("digest %016lx\n", digest);
    fflush(stdout);
    std::_Exit(0);
}
