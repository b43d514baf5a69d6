// Marketplace reputation. Trust flows from verified members to the sellers whom they review,
// and suspicion flows back from banned sellers to their reviewers. The best sellers of each
// category get a badge.
#include <omp.h>

#include <algorithm>
#include <cinttypes>
#include <cstdio>
#include <functional>

#include "job.h"
#include "market.hpp"
#include "rng.h"

namespace {

// Peak bytes for each review, reached while the matrix is assembled.
constexpr size_t kBytesPerReview = 50, kReviewsPerMember = 64;
constexpr int kTrustRounds = 12, kSuspicionRounds = 4;

// Sums the reviews of each seller by each buyer.
Matrix assemble(std::vector<Review> reviews, size_t members) {
    Matrix links(members, members);
    links.setFromTriplets(reviews.begin(), reviews.end());
    return links;
}

Scores restart_at(const std::vector<Member> &members, bool Member::*flag) {
    Scores restart(members.size());
    for (size_t i = 0; i < members.size(); i++) restart[i] = members[i].*flag ? kOne : 0;
    return restart;
}

// Badges go to the top hundredth of each category's members in good standing.
void award_badges(const std::vector<Member> &members, const Scores &standing) {
    using Entry = std::pair<int64_t, uint32_t>;
    std::vector<std::vector<Entry>> categories(kCategories);
    uint64_t digest = 0;
    for (size_t i = 0; i < members.size(); i++) {
        digest += hash2(i, standing[i]);
        if (!members[i].banned && standing[i] > 0)
            categories[members[i].category].emplace_back(standing[i], i);
    }
    size_t badges = 0;
#pragma omp parallel for schedule(dynamic) reduction(+ : badges, digest)
    for (size_t c = 0; c < kCategories; c++) {
        auto &sellers = categories[c];
        const size_t top = (sellers.size() + 99) / 100;
        std::partial_sort(sellers.begin(), sellers.begin() + top, sellers.end(), std::greater<>());
        for (size_t rank = 0; rank < top; rank++)
            digest += hash2(hash2(c, rank), sellers[rank].second);
        badges += top;
    }
    std::printf("badges %zu best_score %" PRId64 "\n", badges, standing.maxCoeff());
    std::printf("digest %016" PRIx64 "\n", digest);
}

} // namespace

int main(int argc, char **argv) {
    const Job job = job_start(argc, argv);
    omp_set_num_threads(job.threads);
    const size_t count = job.bytes / kBytesPerReview;

    const auto members = generate_members(job.seed, count / kReviewsPerMember);
    auto reviews = generate_reviews(job.seed, count, members.size());
    phase_done("generate");

    Matrix received = assemble(std::move(reviews), members.size());
    Matrix given = received.transpose();
    std::printf("members %zu reviews %zu links %td\n", members.size(), count, received.nonZeros());
    phase_done("assemble");

    normalise_columns(received);
    normalise_columns(given);
    phase_done("normalise");

    const Scores trust = page_rank(received, restart_at(members, &Member::verified), kTrustRounds);
    phase_done("trust");
    const Scores suspicion =
        page_rank(given, restart_at(members, &Member::banned), kSuspicionRounds);
    phase_done("suspicion");

    award_badges(members, trust - 4 * suspicion);
    phase_done("badges");
}
