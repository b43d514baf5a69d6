// Adjudicates a year of medical claims: joins them to members and the fee
// schedule, denies duplicates, applies deductibles and totals by specialty.
#include <omp.h>

#include <algorithm>
#include <iostream>
#include <map>
#include <tuple>
#include <unordered_map>
#include <vector>

#include "../common/job.hpp"

struct Claim {
    std::string member_id, procedure;
    uint32_t provider, day;
    int64_t billed;
    std::vector<uint16_t> diagnoses;
};

struct Member {
    int64_t deductible = 0, out_of_pocket_max = 0;
    int coinsurance = 0;
    std::vector<const Claim*> claims;
};

struct Fee {
    std::string specialty;
    int64_t allowed;
};

struct Totals {
    int64_t claims = 0, duplicates = 0, plan_paid = 0, member_paid = 0;
};

constexpr size_t kShards = 64, kProcedures = 9000;

static std::string member_id(uint64_t n) { return "HPX-" + std::to_string(100000000000 + n * 37) + "-01"; }
static std::string procedure_code(uint64_t n) { return "CPT" + std::to_string(10000 + n * 9); }

static void adjudicate(Member& member, const std::unordered_map<std::string, Fee>& fees,
                       std::map<std::string, Totals>& totals) {
    std::sort(member.claims.begin(), member.claims.end(), [](const Claim* a, const Claim* b) {
        return std::tie(a->day, a->procedure, a->provider, a->billed) <
               std::tie(b->day, b->procedure, b->provider, b->billed);
    });
    int64_t deductible = member.deductible, cap = member.out_of_pocket_max;
    const Claim* previous = nullptr;
    for (const Claim* claim : member.claims) {
        const Fee& fee = fees.at(claim->procedure);
        Totals& t = totals[fee.specialty];
        t.claims++;
        if (previous && previous->day == claim->day && previous->procedure == claim->procedure) {
            t.duplicates++;
            continue;
        }
        previous = claim;
        int64_t allowed = std::min(claim->billed, fee.allowed);
        bool preventive = !claim->diagnoses.empty() && claim->diagnoses.front() < 50;
        int64_t first = preventive ? 0 : std::min(allowed, deductible);
        int64_t share = std::min(cap, first + (allowed - first) * member.coinsurance / 100);
        deductible -= first;
        cap -= share;
        t.member_paid += share;
        t.plan_paid += allowed - share;
    }
}

int main(int argc, char** argv) {
    const Options opt(argc, argv);
    omp_set_num_threads(opt.threads);
    PhaseTimer timer;
    const size_t claim_count = opt.mb * 5500, member_count = claim_count / 12;
    const std::hash<std::string> hash;

    const char* specialties[] = {"cardiology", "dermatology", "emergency", "oncology",
                                 "orthopaedics", "pathology", "primary_care", "radiology"};
    std::unordered_map<std::string, Fee> fees;
    Rng fee_rng(opt.seed + 1, 0);
    for (size_t p = 0; p < kProcedures; p++)
        fees[procedure_code(p)] = {specialties[fee_rng.below(8)], int64_t(2000 + fee_rng.skewed(400000, 7))};

    std::vector<Claim> claims(claim_count);
    std::vector<uint8_t> shard_of(claim_count);
#pragma omp parallel for
    for (size_t i = 0; i < claim_count; i++) {
        Rng rng(opt.seed, i);
        Claim& c = claims[i];
        c.member_id = member_id(Rng::mix(rng.skewed(member_count * 2, 5)) % (member_count + member_count / 50));
        c.procedure = procedure_code(rng.skewed(kProcedures, 10));
        c.provider = rng.skewed(200000, 6);
        c.day = rng.below(365);
        c.billed = 3000 + rng.skewed(600000, 6);
        if (rng.below(4) == 0) c.diagnoses = {uint16_t(rng.skewed(14000, 8)), uint16_t(rng.below(14000))};
        shard_of[i] = hash(c.member_id) % kShards;
    }
    timer.done("generate");

    std::vector<std::unordered_map<std::string, Member>> members(kShards);
    std::vector<omp_lock_t> locks(kShards);
    for (auto& lock : locks) omp_init_lock(&lock);
#pragma omp parallel for
    for (size_t m = 0; m < member_count; m++) {
        Rng rng(opt.seed + 2, m);
        int tier = rng.below(4);
        std::string id = member_id(m);
        size_t s = hash(id) % kShards;
        omp_set_lock(&locks[s]);
        members[s].emplace(std::move(id), Member{50000 << tier, 300000 + 150000 * tier, 10 + 10 * tier, {}});
        omp_unset_lock(&locks[s]);
    }
    for (auto& lock : locks) omp_destroy_lock(&lock);
    timer.done("enrol");

    size_t not_enrolled = 0;
#pragma omp parallel reduction(+ : not_enrolled)
    {
        const unsigned me = omp_get_thread_num(), team = omp_get_num_threads();
        for (size_t i = 0; i < claim_count; i++) {
            if (shard_of[i] % team != me) continue;
            auto& shard = members[shard_of[i]];
            if (auto it = shard.find(claims[i].member_id); it != shard.end()) it->second.claims.push_back(&claims[i]);
            else not_enrolled++;
        }
    }
    timer.done("join");

    std::map<std::string, Totals> totals;
#pragma omp parallel for schedule(dynamic)
    for (size_t s = 0; s < kShards; s++) {
        std::map<std::string, Totals> local;
        for (auto& entry : members[s]) adjudicate(entry.second, fees, local);
#pragma omp critical
        for (const auto& [specialty, t] : local) {
            Totals& sum = totals[specialty];
            sum.claims += t.claims;
            sum.duplicates += t.duplicates;
            sum.plan_paid += t.plan_paid;
            sum.member_paid += t.member_paid;
        }
    }
    timer.done("adjudicate");

    std::cout << "claims " << claim_count << " not_enrolled " << not_enrolled << '\n';
    for (const auto& [specialty, t] : totals)
        std::cout << specialty << " claims " << t.claims << " duplicates " << t.duplicates << " plan " << t.plan_paid
                  << " member " << t.member_paid << '\n';
}
