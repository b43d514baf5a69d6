// Joins calls to contracts by subscriber, through shards of std::unordered_multimap that are sized in advance.

#include "../../corpus/keys/keys.h"

#include <unordered_map>
#include <vector>

namespace {

constexpr size_t SHARDS = 64, CONTRACTS_PER_SUBSCRIBER = 2, CALLS_PER_CONTRACT = 3;
// Measured: a contract with its node and its bucket, and its calls.
constexpr size_t BYTES_PER_CONTRACT = 110;

struct Contract {
    uint64_t subscriber;
    uint32_t first_day, rate;
};

struct Call {
    uint64_t subscriber;
    uint32_t day, seconds;
};

} // namespace

int main(int argc, char **argv) {
    Options options = init_job("shard_join", argc, argv);
    size_t count = options.bytes / BYTES_PER_CONTRACT, subscribers = count / CONTRACTS_PER_SUBSCRIBER;
    double clock = omp_get_wtime();

    std::vector<Contract> contracts(count);
    std::vector<Call> calls(count * CALLS_PER_CONTRACT);
#pragma omp parallel for
    for (size_t i = 0; i < contracts.size(); i++) {
        uint64_t bits = random_at(options.seed, 1, i);
        contracts[i] = {mix(below(random_at(options.seed, 0, i), subscribers)), uint32_t(bits % 365), uint32_t(bits >> 58)};
    }
#pragma omp parallel for
    for (size_t i = 0; i < calls.size(); i++) {
        uint64_t bits = random_at(options.seed, 3, i);
        calls[i] = {mix(skewed(random_at(options.seed, 2, i), subscribers)), uint32_t(bits % 365), uint32_t(bits >> 52)};
    }
    report_phase("generate", lap(&clock));

    std::vector<std::vector<uint32_t>> rows(SHARDS);
    for (size_t i = 0; i < count; i++) rows[below(contracts[i].subscriber, SHARDS)].push_back(i);
    std::vector<std::unordered_multimap<uint64_t, const Contract *>> index(SHARDS);
#pragma omp parallel for schedule(dynamic)
    for (size_t shard = 0; shard < SHARDS; shard++) {
        index[shard].reserve(rows[shard].size());
        for (uint32_t row : rows[shard]) index[shard].emplace(contracts[row].subscriber, &contracts[row]);
    }
    report_phase("build", lap(&clock));

    uint64_t matches = 0, digest = 0;
#pragma omp parallel for reduction(+ : matches, digest)
    for (size_t i = 0; i < calls.size(); i++) {
        const Call &call = calls[i];
        auto [first, last] = index[below(call.subscriber, SHARDS)].equal_range(call.subscriber);
        for (auto match = first; match != last; ++match) {
            if (match->second->first_day > call.day) continue;
            matches++;
            digest += digest_pair(i, uint64_t(call.seconds) * match->second->rate);
        }
    }
    report_phase("probe", lap(&clock));
    printf("matches %" PRIu64 "\ndigest %016" PRIx64 "\n", matches, digest);
}
