// A radix hash join: both tables are partitioned, each partition gets a bucket-chained table, and matches fetch their
// payloads from the columns afterwards.

#include "../../corpus/keys/keys.h"

#include <memory>
#include <utility>
#include <vector>

namespace {

constexpr size_t LINES_PER_ORDER = 4;
constexpr size_t BITS = 9, PARTITIONS = 1 << BITS;

struct Tuple {
    uint32_t key, row;
};

struct Partitioned {
    std::unique_ptr<Tuple[]> tuples;
    std::vector<size_t> starts;
};

// Two columns and a tuple on each side.
constexpr size_t BYTES_PER_ORDER = (1 + LINES_PER_ORDER) * (4 + 8 + sizeof(Tuple));

uint32_t hash(uint32_t key) { return key * 0x9e3779b1u; }
size_t partition_of(uint32_t key) { return hash(key) >> (32 - BITS); }

Partitioned partition(const std::vector<uint32_t> &keys) {
    Partitioned result{std::unique_ptr<Tuple[]>(new Tuple[keys.size()]), std::vector<size_t>(PARTITIONS + 1)};
    std::vector<std::vector<size_t>> places(omp_get_max_threads(), std::vector<size_t>(PARTITIONS));
#pragma omp parallel
    {
        std::vector<size_t> &own = places[omp_get_thread_num()];
#pragma omp for schedule(static)
        for (size_t i = 0; i < keys.size(); i++) own[partition_of(keys[i])]++;
#pragma omp single
        for (size_t p = 0, total = 0; p < PARTITIONS; p++) {
            for (std::vector<size_t> &counts : places) total += std::exchange(counts[p], total);
            result.starts[p + 1] = total;
        }
#pragma omp for schedule(static)
        for (size_t i = 0; i < keys.size(); i++) result.tuples[own[partition_of(keys[i])]++] = {keys[i], uint32_t(i)};
    }
    return result;
}

} // namespace

int main(int argc, char **argv) {
    Options options = init_job("radix_join", argc, argv);
    size_t order_count = options.bytes / BYTES_PER_ORDER, line_count = order_count * LINES_PER_ORDER;
    double clock = omp_get_wtime();

    std::vector<uint32_t> order_key(order_count), line_key(line_count);
    std::vector<uint64_t> order_date(order_count), line_price(line_count);
#pragma omp parallel for
    for (size_t i = 0; i < order_count; i++) {
        order_key[i] = uint32_t(i * 7 + 1);
        order_date[i] = random_at(options.seed, 0, i) % 2400;
    }
#pragma omp parallel for
    for (size_t i = 0; i < line_count; i++) {
        line_key[i] = uint32_t(skewed(random_at(options.seed, 1, i), order_count) * 7 + 1);
        line_price[i] = random_at(options.seed, 2, i) % 100'000;
    }
    report_phase("generate", lap(&clock));

    Partitioned orders = partition(order_key), lines = partition(line_key);
    report_phase("partition", lap(&clock));

    uint64_t matches = 0, revenue = 0;
#pragma omp parallel for schedule(dynamic) reduction(+ : matches, revenue)
    for (size_t p = 0; p < PARTITIONS; p++) {
        const Tuple *build = &orders.tuples[orders.starts[p]];
        size_t count = orders.starts[p + 1] - orders.starts[p], buckets = 1;
        while (buckets < count) buckets *= 2;
        std::vector<uint32_t> first(buckets), next(count);
        for (size_t i = 0; i < count; i++) {
            next[i] = std::exchange(first[hash(build[i].key) & (buckets - 1)], uint32_t(i + 1));
        }
        for (size_t i = lines.starts[p]; i < lines.starts[p + 1]; i++) {
            Tuple line = lines.tuples[i];
            for (uint32_t hit = first[hash(line.key) & (buckets - 1)]; hit; hit = next[hit - 1]) {
                if (build[hit - 1].key != line.key || order_date[build[hit - 1].row] >= 1200) continue;
                matches++;
                revenue += line_price[line.row];
            }
        }
    }
    report_phase("join", lap(&clock));
    printf("matches %" PRIu64 "\nrevenue %" PRIu64 "\n", matches, revenue);
}
