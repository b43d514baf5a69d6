// Stable sorts whose results depend on which merges are made, and where.
// Usage: merges CASE MIB. The case `lengths` sorts parts of the array, of every length around those at which the merges' order changes.
#include <algorithm>
#include <cmath>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <string>
#include <tuple>
#include <vector>

struct Row {
    double key;
    uint32_t group, number;
    // Whom it has been compared with, in order.
    mutable uint64_t history;

    // Clang inlines other parts of the sort for this than for a short lambda.
    bool operator<(const Row &other) const { return std::tie(group, key, number) < std::tie(other.group, other.key, other.number); }
};

static uint64_t state = 1, digest;

static void fill(Row *first, Row *last) {
    for (Row *row = first; row < last; row++) {
        state = state * 6364136223846793005u + 1442695040888963407u;
        *row = {state >> 60 ? double(state >> 50) : NAN, uint32_t(state >> 33) % 3, uint32_t(row - first), 0};
    }
}

static void add_to_digest(const Row *first, const Row *last) {
    for (const Row *row = first; row < last; row++) digest = digest * 1000003 + row->number + row->history;
}

static void by_operator(Row *first, Row *last) { std::stable_sort(first, last); }

static void by_lambda(Row *first, Row *last) {
    std::stable_sort(first, last, [](const Row &a, const Row &b) {
        a.history = a.history * 31 + b.number;
        return a.key < b.key;
    });
}

// It reads the array while that is being sorted, so it could see the order of the merges.
static void by_the_middle_row(Row *first, Row *last) {
    const Row &middle = first[(last - first) / 3];
    std::stable_sort(first, last, [&](const Row &a, const Row &b) { return (a.number ^ middle.number) < (b.number ^ middle.number); });
}

int main(int, char **words) {
    const std::string name = words[1];
    std::vector<Row> rows((std::atol(words[2]) << 20) / sizeof(Row));
    auto check = [&](void (*sort)(Row *, Row *), size_t count) {
        fill(rows.data(), rows.data() + count);
        sort(rows.data(), rows.data() + count);
        add_to_digest(rows.data(), rows.data() + count);
    };
    if (name == "lengths") {
        // The library sorts each half by itself.
        for (auto sort : {by_operator, by_lambda, by_the_middle_row})
            for (size_t leaves : {0, 1, 2, 3, 4, 5, 8, 9, 16, 17, 32, 35})
                for (size_t more : {0, 1, 2, 14, 15, 57, 3583}) check(sort, 2 * 1792 * leaves + more);
    } else {
        check(name == "operator" ? by_operator : by_lambda, rows.size());
    }
    std::printf("%016lx\n", digest);
}
