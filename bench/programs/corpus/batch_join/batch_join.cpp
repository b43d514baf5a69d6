// A hash join as a database would write it: morsels, batches that are hashed and prefetched first, and rows of output.

#include "../../corpus/keys/keys.h"

#include <algorithm>
#include <atomic>
#include <memory>
#include <thread>
#include <vector>

namespace {

constexpr size_t CALLS_PER_PHONE = 4, MORSEL = 16'384, BATCH = 64;

struct Phone {
    uint64_t number;
    Phone *next;
    uint32_t plan, region;
    int64_t credit;
};

struct Charge {
    uint64_t number;
    uint32_t region, cents;
};

constexpr size_t BYTES_PER_PHONE = sizeof(Phone) + 12 + CALLS_PER_PHONE * (12 + sizeof(Charge));

template <typename Work> void in_morsels(size_t count, Work work) {
    std::atomic<size_t> next{0};
    std::vector<std::thread> threads;
    for (int thread = 0; thread < omp_get_max_threads(); thread++) {
        threads.emplace_back([&, thread] {
            for (size_t begin; (begin = next.fetch_add(MORSEL, std::memory_order_relaxed)) < count;) {
                work(thread, begin, std::min(begin + MORSEL, count));
            }
        });
    }
    for (std::thread &thread : threads) thread.join();
}

} // namespace

int main(int argc, char **argv) {
    Options options = init_job("batch_join", argc, argv);
    size_t phone_count = options.bytes / BYTES_PER_PHONE, call_count = phone_count * CALLS_PER_PHONE;
    double clock = omp_get_wtime();

    std::unique_ptr<Phone[]> phones(new Phone[phone_count]);
    std::unique_ptr<uint64_t[]> caller(new uint64_t[call_count]);
    std::unique_ptr<uint32_t[]> seconds(new uint32_t[call_count]);
    in_morsels(phone_count, [&](int, size_t begin, size_t end) {
        for (size_t i = begin; i < end; i++) {
            uint64_t bits = random_at(options.seed, 1, i);
            phones[i] = {random_at(options.seed, 0, i), nullptr, uint32_t(bits % 9), uint32_t((bits >> 8) % 50), int64_t((bits >> 32) % 1000)};
        }
    });
    in_morsels(call_count, [&](int, size_t begin, size_t end) {
        for (size_t i = begin; i < end; i++) {
            caller[i] = random_at(options.seed, 0, skewed(random_at(options.seed, 2, i), phone_count * 5 / 4));
            seconds[i] = uint32_t(random_at(options.seed, 3, i) % 3600);
        }
    });
    report_phase("generate", lap(&clock));

    size_t bucket_count = 1;
    while (bucket_count < phone_count) bucket_count *= 2;
    std::vector<std::atomic<Phone *>> buckets(bucket_count);
    in_morsels(phone_count, [&](int, size_t begin, size_t end) {
        for (size_t i = begin; i < end; i++) phones[i].next = buckets[mix(phones[i].number) & (bucket_count - 1)].exchange(&phones[i]);
    });
    report_phase("build", lap(&clock));

    std::vector<std::vector<Charge>> charges(omp_get_max_threads());
    in_morsels(call_count, [&](int thread, size_t begin, size_t end) {
        size_t slots[BATCH];
        for (size_t first = begin; first < end; first += BATCH) {
            size_t size = std::min(BATCH, end - first);
            for (size_t i = 0; i < size; i++) {
                slots[i] = mix(caller[first + i]) & (bucket_count - 1);
                __builtin_prefetch(&buckets[slots[i]]);
            }
            for (size_t i = 0; i < size; i++) {
                for (const Phone *phone = buckets[slots[i]].load(std::memory_order_relaxed); phone; phone = phone->next) {
                    if (phone->number != caller[first + i] || phone->credit < 100) continue;
                    charges[thread].push_back({phone->number, phone->region, seconds[first + i] * (1 + phone->plan) / 60});
                }
            }
        }
    });
    report_phase("probe", lap(&clock));

    uint64_t rows = 0, digest = 0;
    for (const std::vector<Charge> &own : charges) {
        rows += own.size();
        for (const Charge &charge : own) digest += digest_pair(charge.number, charge.region + charge.cents);
    }
    printf("rows %" PRIu64 "\ndigest %016" PRIx64 "\n", rows, digest);
}
