// Parses a text of comma-separated lines into heap-allocated rows, drops some, joins each to its account and sums by region.

#include "../../corpus/keys/keys.h"

#include <algorithm>
#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

namespace {

constexpr size_t ROWS_PER_ACCOUNT = 4, BYTES_PER_ROW = 45 + 80 + 8 + 64 / ROWS_PER_ACCOUNT;

struct Row {
    long account, cents;
    int day;
    std::string memo;
};

struct Account {
    int region;
    long limit;
    char owner[48];
};

} // namespace

int main(int argc, char **argv) {
    Options options = init_job("csv_frame", argc, argv);
    size_t row_count = options.bytes / BYTES_PER_ROW, parts = omp_get_max_threads();
    double clock = omp_get_wtime();

    std::deque<Account> accounts;
    for (size_t i = 0; i < row_count / ROWS_PER_ACCOUNT; i++) accounts.push_back({int(mix(i) % 300), long(mix(i + 1) % 90'000), "someone"});
    std::vector<std::string> texts(parts);
#pragma omp parallel for
    for (size_t part = 0; part < parts; part++) {
        for (size_t i = row_count * part / parts; i < row_count * (part + 1) / parts; i++) {
            uint64_t bits = random_at(options.seed, 0, i), account = skewed(random_at(options.seed, 1, i), accounts.size());
            texts[part] += std::to_string(account) + ',' + std::to_string(bits % 100'000) + ',' + std::to_string((bits >> 32) % 365) + ",card payment\n";
        }
    }
    report_phase("generate", lap(&clock));

    std::vector<std::vector<std::unique_ptr<Row>>> chunks(parts);
#pragma omp parallel for
    for (size_t part = 0; part < parts; part++) {
        for (char *at = texts[part].data(); *at;) {
            auto row = std::make_unique<Row>();
            row->account = strtol(at, &at, 10);
            row->cents = strtol(at + 1, &at, 10);
            row->day = int(strtol(at + 1, &at, 10));
            char *end = strchr(at, '\n');
            row->memo.assign(at + 1, end);
            at = end + 1;
            chunks[part].push_back(std::move(row));
        }
    }
    report_phase("parse", lap(&clock));

    std::map<int, long> excess;
#pragma omp parallel for
    for (size_t part = 0; part < parts; part++) {
        auto &rows = chunks[part];
        rows.erase(std::remove_if(rows.begin(), rows.end(), [](auto &row) { return row->day % 7 == 6; }), rows.end());
        std::map<int, long> own;
        for (const auto &row : rows) {
            const Account &account = accounts[row->account];
            if (row->cents > account.limit && row->memo[0] == 'c') own[account.region] += row->cents - account.limit;
        }
#pragma omp critical
        for (auto [region, cents] : own) excess[region] += cents;
    }
    report_phase("query", lap(&clock));

    uint64_t digest = 0;
    for (auto [region, cents] : excess) digest += digest_pair(region, cents);
    printf("regions %zu\ndigest %016" PRIx64 "\n", excess.size(), digest);
}
