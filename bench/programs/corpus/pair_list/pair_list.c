// A hash join whose matches go to one list through an atomic counter. The wide rows are then read through that list.

#include "../../corpus/keys/keys.h"

enum { CLAIMS_PER_POLICY = 4, KINDS = 32 };

typedef struct {
    uint64_t number;
    uint32_t kind, excess;
    char holder[48];
} Policy;

typedef struct {
    uint64_t policy;
    uint32_t day;
    float amount;
    char note[16];
} Claim;

typedef struct {
    uint32_t claim, policy;
} Pair;

int main(int argc, char **argv) {
    Options options = init_job("pair_list", argc, argv);
    size_t policy_count = options.bytes / (sizeof(Policy) + 12 + CLAIMS_PER_POLICY * (sizeof(Claim) + 4)), claim_count = policy_count * CLAIMS_PER_POLICY;
    double clock = omp_get_wtime();

    Policy *policies = allocate(policy_count, sizeof *policies);
    Claim *claims = allocate(claim_count, sizeof *claims);
#pragma omp parallel for
    for (size_t i = 0; i < policy_count; i++) policies[i] = (Policy){random_at(options.seed, 0, i), i % KINDS, i % 500, "holder"};
#pragma omp parallel for
    for (size_t i = 0; i < claim_count; i++) {
        uint64_t bits = random_at(options.seed, 1, i), policy = skewed(random_at(options.seed, 2, i), policy_count * 6 / 5);
        claims[i] = (Claim){random_at(options.seed, 0, policy), bits % 1000, (float)(bits >> 52), "water damage"};
    }
    report_phase("generate", lap(&clock));

    // A slot holds a row's number plus one; the key stays in the row.
    size_t mask = 1;
    while (mask < 2 * policy_count) mask = 2 * mask + 1;
    uint32_t *slots = allocate(mask + 1, sizeof *slots);
#pragma omp parallel for
    for (size_t i = 0; i < policy_count; i++) {
        size_t at = mix(policies[i].number) & mask;
        while (!__sync_bool_compare_and_swap(&slots[at], 0, (uint32_t)i + 1)) at = (at + 1) & mask;
    }
    report_phase("build", lap(&clock));

    Pair *pairs = allocate(claim_count, sizeof *pairs);
    size_t pair_count = 0;
#pragma omp parallel for schedule(guided)
    for (size_t i = 0; i < claim_count; i++) {
        if (claims[i].day < 400) continue;
        for (size_t at = mix(claims[i].policy) & mask; slots[at]; at = (at + 1) & mask) {
            if (policies[slots[at] - 1].number != claims[i].policy) continue;
            pairs[__sync_fetch_and_add(&pair_count, 1)] = (Pair){(uint32_t)i, slots[at] - 1};
            break;
        }
    }
    report_phase("probe", lap(&clock));

    double paid[KINDS] = {0};
#pragma omp parallel for reduction(+ : paid[:KINDS])
    for (size_t i = 0; i < pair_count; i++) {
        const Policy *policy = &policies[pairs[i].policy];
        float due = claims[pairs[i].claim].amount - (float)policy->excess;
        if (due > 0) paid[policy->kind] += due;
    }
    report_phase("total", lap(&clock));
    for (int kind = 0; kind < KINDS; kind += 4) printf("kind %d %.0f\n", kind, paid[kind]);
    return 0;
}
