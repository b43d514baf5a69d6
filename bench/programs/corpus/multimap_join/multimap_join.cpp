// Joins claims to policies through a std::unordered_multimap, and counts the distinct holders that have a claim.

#include "../../corpus/keys/keys.h"

#include <unordered_map>
#include <unordered_set>
#include <vector>

namespace {

constexpr size_t POLICIES_PER_ADDRESS = 2, CLAIMS_PER_POLICY = 2;
// Measured: a policy, its claims, its node and its matches.
constexpr size_t BYTES_PER_POLICY = 134;

struct Policy {
    uint64_t address, holder;
    uint32_t cover, year;
};

struct Claim {
    uint64_t address;
    uint32_t amount, year;
};

struct Match {
    uint32_t claim, policy;
};

} // namespace

int main(int argc, char **argv) {
    Options options = init_job("multimap_join", argc, argv);
    uint64_t seed = options.seed;
    double clock = omp_get_wtime();

    std::vector<Policy> policies(options.bytes / BYTES_PER_POLICY);
    std::vector<Claim> claims(policies.size() * CLAIMS_PER_POLICY);
    size_t addresses = policies.size() / POLICIES_PER_ADDRESS;
#pragma omp parallel for
    for (size_t i = 0; i < policies.size(); i++) {
        uint64_t address = random_at(seed, 0, below(random_at(seed, 1, i), addresses)), bits = random_at(seed, 2, i);
        policies[i] = {address, mix(bits % policies.size()), uint32_t(bits >> 48), uint32_t(2020 + (bits >> 40) % 4)};
    }
#pragma omp parallel for
    for (size_t i = 0; i < claims.size(); i++) {
        uint64_t address = random_at(seed, 0, skewed(random_at(seed, 3, i), addresses)), bits = random_at(seed, 4, i);
        claims[i] = {address, uint32_t(bits >> 49), uint32_t(2020 + bits % 4)};
    }
    report_phase("generate", lap(&clock));

    std::unordered_multimap<uint64_t, uint32_t> by_address;
    for (size_t i = 0; i < policies.size(); i++) by_address.emplace(policies[i].address, uint32_t(i));
    report_phase("build", lap(&clock));

    std::vector<Match> matches;
#pragma omp parallel
    {
        std::vector<Match> own;
#pragma omp for nowait
        for (size_t i = 0; i < claims.size(); i++) {
            auto [first, end] = by_address.equal_range(claims[i].address);
            for (auto found = first; found != end; ++found) {
                if (policies[found->second].year == claims[i].year) own.push_back({uint32_t(i), found->second});
            }
        }
#pragma omp critical
        matches.insert(matches.end(), own.begin(), own.end());
    }
    report_phase("probe", lap(&clock));

    std::unordered_set<uint64_t> holders;
    uint64_t paid = 0;
    for (Match match : matches) {
        holders.insert(policies[match.policy].holder);
        paid += std::min(claims[match.claim].amount, policies[match.policy].cover);
    }
    report_phase("settle", lap(&clock));
    printf("matches %zu\nholders %zu\npaid %" PRIu64 "\n", matches.size(), holders.size(), paid);
}
