// A many-to-many join of reviews to offers, through one std::unordered_map of row lists for each thread's share of keys.

#include "../../corpus/keys/keys.h"

#include <unordered_map>
#include <vector>

namespace {

constexpr size_t OFFERS_PER_PRODUCT = 3, REVIEWS_PER_OFFER = 3;

struct Offer {
    uint64_t product;
    uint32_t price, seller;
    char terms[16];
};

struct Review {
    uint64_t product;
    uint32_t stars, day;
};

// With its share of a node, a bucket and a list.
constexpr size_t BYTES_PER_OFFER = sizeof(Offer) + 30 + REVIEWS_PER_OFFER * sizeof(Review);

} // namespace

int main(int argc, char **argv) {
    Options options = init_job("bucket_join", argc, argv);
    uint64_t seed = options.seed;
    double clock = omp_get_wtime();

    std::vector<Offer> offers(options.bytes / BYTES_PER_OFFER);
    std::vector<Review> reviews(offers.size() * REVIEWS_PER_OFFER);
    size_t products = offers.size() / OFFERS_PER_PRODUCT;
#pragma omp parallel for
    for (size_t i = 0; i < offers.size(); i++) {
        uint64_t product = random_at(seed, 0, below(random_at(seed, 1, i), products)), bits = random_at(seed, 2, i);
        offers[i] = {product, uint32_t(bits % 9000), uint32_t((bits >> 32) % 1000), "new"};
    }
#pragma omp parallel for
    for (size_t i = 0; i < reviews.size(); i++) {
        uint64_t product = random_at(seed, 0, skewed(random_at(seed, 3, i), products)), bits = random_at(seed, 4, i);
        reviews[i] = {product, uint32_t(1 + bits % 5), uint32_t((bits >> 32) % 365)};
    }
    report_phase("generate", lap(&clock));

    size_t shares = omp_get_max_threads();
    std::vector<std::unordered_map<uint64_t, std::vector<uint32_t>>> tables(shares);
#pragma omp parallel for
    for (size_t share = 0; share < shares; share++) {
        auto &table = tables[share];
        table.reserve(products / shares);
        for (size_t i = 0; i < offers.size(); i++) {
            if (below(offers[i].product, shares) == share) table[offers[i].product].push_back(uint32_t(i));
        }
    }
    report_phase("build", lap(&clock));

    uint64_t matches = 0, digest = 0;
#pragma omp parallel for reduction(+ : matches, digest)
    for (size_t i = 0; i < reviews.size(); i++) {
        const auto &table = tables[below(reviews[i].product, shares)];
        auto found = table.find(reviews[i].product);
        if (found == table.end()) continue;
        for (uint32_t row : found->second) {
            matches++;
            digest += digest_pair(offers[row].price * reviews[i].stars, offers[row].seller);
        }
    }
    report_phase("probe", lap(&clock));
    printf("matches %" PRIu64 "\ndigest %016" PRIx64 "\n", matches, digest);
}
