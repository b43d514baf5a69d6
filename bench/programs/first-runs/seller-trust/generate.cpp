#include "market.hpp"
#include "rng.h"

std::vector<Member> generate_members(uint64_t seed, size_t count) {
    std::vector<Member> members(count);
#pragma omp parallel for
    for (size_t i = 0; i < count; i++) {
        Rng rng = rng_for(seed, 1, i);
        members[i].category = rng_skewed(&rng, kCategories);
        members[i].banned = rng_below(&rng, 300) == 0;
        members[i].verified = !members[i].banned && rng_below(&rng, 10) == 0;
    }
    return members;
}

// The reviews come in order of buyer, as an export of the purchase histories would.
std::vector<Review> generate_reviews(uint64_t seed, size_t count, size_t members) {
    std::vector<Review> reviews(count);
#pragma omp parallel for
    for (size_t i = 0; i < count; i++) {
        Rng rng = rng_for(seed, 2, i);
        Review &r = reviews[i];
        r.buyer = i * members / count;
        const bool regular = rng_below(&rng, 2) == 0; // one of the buyer's three usual shops
        r.seller = regular ? hash2(seed + r.buyer, rng_below(&rng, 3)) % members
                           : rng_skewed(&rng, members);
        if (r.seller == r.buyer) r.seller = (r.seller + 1) % members;
        r.order = i;
        r.listing = hash2(r.seller, rng_below(&rng, 50));
        r.cents = 200 + rng_below(&rng, 30000);
        r.age_days = rng_below(&rng, 730);
        r.stars = rng_below(&rng, 3) ? 5 : 1 + rng_below(&rng, 4);
    }
    return reviews;
}
