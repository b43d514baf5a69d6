// Totals payments by card in one std::unordered_map, which grows as it must, and lists the biggest spenders.

#include "../../corpus/keys/keys.h"

#include <algorithm>
#include <unordered_map>
#include <vector>

namespace {

// Measured: a payment, and its share of the nodes and buckets.
constexpr size_t BYTES_PER_PAYMENT = 38;
constexpr size_t PAYMENTS_PER_CARD = 2;

struct Payment {
    uint64_t card;
    uint32_t cents, day;
};

struct Total {
    uint64_t cents = 0;
    uint32_t count = 0, last_day = 0;
};

} // namespace

int main(int argc, char **argv) {
    Options options = init_job("card_totals", argc, argv);
    uint64_t seed = options.seed;
    double clock = omp_get_wtime();

    std::vector<Payment> payments(options.bytes / BYTES_PER_PAYMENT);
#pragma omp parallel for
    for (size_t i = 0; i < payments.size(); i++) {
        uint64_t card = random_at(seed, 0, skewed(random_at(seed, 1, i), payments.size() / PAYMENTS_PER_CARD));
        uint64_t bits = random_at(seed, 2, i);
        payments[i] = {card, uint32_t(bits % 50000), uint32_t((bits >> 32) % 365)};
    }
    report_phase("generate", lap(&clock));

    std::unordered_map<uint64_t, Total> totals;
    for (const Payment &payment : payments) {
        Total &total = totals[payment.card];
        total.cents += payment.cents;
        total.count++;
        total.last_day = std::max(total.last_day, payment.day);
    }
    report_phase("group", lap(&clock));

    std::pair<uint64_t, uint64_t> biggest;
    uint64_t digest = 0;
    for (const auto &[card, total] : totals) {
        biggest = std::max(biggest, {total.cents, card});
        digest += digest_pair(card + total.cents, uint64_t(total.count) << 32 | total.last_day);
    }
    report_phase("report", lap(&clock));
    printf("cards %zu\nbiggest %016" PRIx64 " cents %" PRIu64 "\n", totals.size(), biggest.second, biggest.first);
    printf("digest %016" PRIx64 "\n", digest);
}
