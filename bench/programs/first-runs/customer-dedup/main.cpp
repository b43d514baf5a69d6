// Master data: finds the contact records that describe the same customer, and merges them.
#include <omp.h>

#include <cinttypes>
#include <cstdio>

#include <boost/pending/disjoint_sets.hpp>

#include "job.h"
#include "records.hpp"
#include "rng.h"

namespace {

// Peak bytes for each record, with its text, sort key and matches.
constexpr size_t kBytesPerRecord = 430;
constexpr uint32_t kNone = UINT32_MAX;

struct Customer {
    uint32_t newest_record, records;
    uint64_t spend_cents;
};

// One customer for each connected set of matches; the newest record gives the details.
std::vector<Customer> cluster(const Records &records, const std::vector<Match> &matches) {
    std::vector<uint8_t> rank(records.size());
    std::vector<uint32_t> parent(records.size()), customer_of(records.size(), kNone);
    boost::disjoint_sets<uint8_t *, uint32_t *> sets(rank.data(), parent.data());
    for (uint32_t i = 0; i < records.size(); i++) sets.make_set(i);
    for (const auto &[a, b] : matches) sets.union_set(a, b);

    size_t roots = 0;
    for (uint32_t i = 0; i < records.size(); i++) roots += parent[i] == i;
    std::vector<Customer> customers;
    customers.reserve(roots);
    for (uint32_t i = 0; i < records.size(); i++) {
        uint32_t &id = customer_of[sets.find_set(i)];
        if (id == kNone) {
            id = customers.size();
            customers.push_back({i, 0, 0});
        }
        Customer &c = customers[id];
        c.records++;
        c.spend_cents += records[i].spend_cents;
        if (records[i].updated > records[c.newest_record].updated) c.newest_record = i;
    }
    return customers;
}

void report(const Records &records, const std::vector<Customer> &customers) {
    size_t merged = 0;
    uint64_t digest = 0;
#pragma omp parallel for reduction(+ : merged, digest)
    for (size_t i = 0; i < customers.size(); i++) {
        const Customer &c = customers[i];
        const Record &r = records[c.newest_record];
        merged += c.records > 1;
        digest += hash2(hash2(hash_text(r.name), hash_text(r.email)),
                        hash2(hash_text(r.source), c.spend_cents));
    }
    std::printf("records %zu customers %zu merged %zu\n", records.size(), customers.size(), merged);
    std::printf("digest %016" PRIx64 "\n", digest);
}

} // namespace

int main(int argc, char **argv) {
    const Job job = job_start(argc, argv);
    omp_set_num_threads(job.threads);

    Records records = generate(job.seed, job.bytes / kBytesPerRecord);
    phase_done("generate");
    normalise(records);
    phase_done("normalise");
    std::vector<Match> matches;
    for (Blocking blocking : {Blocking::Email, Blocking::Phone, Blocking::Address})
        find_matches(records, blocking, matches);
    phase_done("match");
    const auto customers = cluster(records, matches);
    phase_done("cluster");
    report(records, customers);
    phase_done("report");
}
