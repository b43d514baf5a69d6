// Sorts an array on each thread, and prints a digest that depends on the order of equal elements too.
// Usage: sorts CASE,... MIB THREADS KEYS [SHAPE]
#include <algorithm>
#include <chrono>
#include <cmath>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <new>
#include <sstream>
#include <string>
#include <thread>
#include <vector>

#include <sys/wait.h>
#include <unistd.h>

using std::size_t;
using std::uint32_t;
using std::uint64_t;

static size_t bytes, keys;
static std::string shape = "random";

static uint64_t mix(uint64_t value) {
    value = (value ^ value >> 31) * 0x9e3779b97f4a7c15;
    return (value ^ value >> 29) * 0xbf58476d1ce4e5b9 >> 16;
}

static uint32_t key_of(size_t row, size_t rows, uint64_t seed) {
    if (shape == "rising") return row * keys / rows;
    if (shape == "falling") return (rows - 1 - row) * keys / rows;
    uint64_t drawn = mix(seed << 40 | row);
    return shape == "skewed" && drawn >> 47 ? keys / 3 : drawn % keys;
}

template <size_t Bytes> struct Row {
    uint32_t key, row[Bytes / 4 - 1];
    Row() = default;
    Row(uint32_t key, uint32_t number) : key(key) { std::fill(std::begin(row), std::end(row), number); }
    uint64_t digest() const { return uint64_t(key) << 32 | (row[0] + row[Bytes / 4 - 2]); }
};

// It can only be moved, and not as bytes: it knows its own address.
struct Anchored {
    uint32_t key, row;
    const Anchored *self = this;
    std::string name;
    Anchored(uint32_t key, uint32_t row) : key(key), row(row), name(std::to_string(row)) {}
    Anchored(Anchored &&other) : key(other.key), row(other.row), name(std::move(other.name)) {}
    Anchored &operator=(Anchored &&other) {
        if (self != this || other.self != &other) std::abort();
        key = other.key, row = other.row, name = std::move(other.name);
        return *this;
    }
    uint64_t digest() const { return uint64_t(key) << 32 | (row + std::hash<std::string>()(name) % 1000); }
};

// It has padding.
using Pair = std::pair<uint32_t, uint64_t>;
static uint64_t digest_of(const Pair &pair) { return uint64_t(pair.first) << 32 | pair.second; }
template <class T> static uint64_t digest_of(const T &element) { return element.digest(); }

template <class Rows, class Sort> static uint64_t sorted(uint64_t seed, Sort sort) {
    const size_t count = bytes / sizeof(typename Rows::value_type) + 3;
    Rows rows;
    if constexpr (requires { rows.reserve(0); }) rows.reserve(count);
    for (size_t row = 0; row < count; row++) rows.emplace_back(key_of(row, count, seed), row);
    std::puts("sorting"), std::fflush(stdout);
    auto began = std::chrono::steady_clock::now();
    uint64_t digest = 0;
    if (!sort(rows)) return 0;
    std::fprintf(stderr, "sorted in %.2f s\n", std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count());
    for (const auto &row : rows) digest = digest * 1099511628211 + digest_of(row);
    return digest;
}

template <class T> static uint64_t unstable(uint64_t seed) {
    return sorted<std::vector<T>>(seed, [](auto &rows) {
        return std::sort(rows.begin(), rows.end(), [](const T &a, const T &b) { return a.key < b.key; }), true;
    });
}

template <class T, class Rows = std::vector<T>> static uint64_t stable(uint64_t seed) {
    return sorted<Rows>(seed, [](auto &rows) {
        return std::stable_sort(rows.begin(), rows.end(), [](const T &a, const T &b) { return a.key < b.key; }), true;
    });
}

static uint64_t stable_pairs(uint64_t seed) {
    return sorted<std::vector<Pair>>(seed, [](auto &rows) {
        auto less = [](const Pair &a, const Pair &b) { return a.first > b.first; };
        return std::stable_sort(rows.data(), rows.data() + rows.size(), less), true;
    });
}

static uint64_t stable_backwards(uint64_t seed) {
    return sorted<std::vector<Row<12>>>(seed, [](auto &rows) {
        return std::stable_sort(rows.rbegin(), rows.rend(), [](auto &a, auto &b) { return a.key < b.key; }), true;
    });
}

// The comparator has so much state that it is passed on the stack.
static uint64_t stable_with_state(uint64_t seed) {
    return sorted<std::vector<Row<20>>>(seed, [=](auto &rows) {
        uint64_t flipped = mix(seed), added = mix(flipped), mask = keys * 4 - 1;
        auto less = [=](auto &a, auto &b) { return (((a.key ^ flipped) + added) & mask) < (((b.key ^ flipped) + added) & mask); };
        return std::stable_sort(rows.begin(), rows.end(), less), true;
    });
}

// The comparator throws at several stages. Each time the array must hold only elements that it held before.
static uint64_t stable_throwing(uint64_t seed) {
    return sorted<std::vector<Row<64>>>(seed, [=](auto &rows) {
        const size_t count = rows.size();
        for (size_t gap : {count / 64, count / 4, count / 2, count - count / 8, count}) {
            for (size_t row = 0; row < count; row++) rows[row] = {key_of(row, count, seed) + 1, uint32_t(row)};
            try {
                std::stable_sort(rows.begin(), rows.end(), [gap](auto &a, auto &b) {
                    if (a.key > keys / 2 && std::max(a.row[0], b.row[0]) - std::min(a.row[0], b.row[0]) >= gap) throw gap;
                    return a.key < b.key;
                });
                if (gap < count) std::abort();
            } catch (size_t) {
            }
            for (auto &row : rows)
                if (row.row[0] >= count || row.key != key_of(row.row[0], count, seed) + 1) std::abort();
        }
        return true;
    });
}

// The comparator writes to the elements, as a key that is computed lazily does.
struct Counting : Row<60> {
    mutable uint32_t uses = 0;
    using Row<60>::Row;
    uint32_t used_key() const { return uses++, key; }
};

static uint64_t stable_mutable(uint64_t seed) {
    return sorted<std::vector<Counting>>(seed, [](auto &rows) {
        return std::stable_sort(rows.begin(), rows.end(), [](auto &a, auto &b) { return a.used_key() < b.used_key(); }), true;
    });
}

// Of two equal elements, it writes to one only if they come in their first order.
static uint64_t stable_mutable_one_way(uint64_t seed) {
    return sorted<std::vector<Counting>>(seed, [](auto &rows) {
        return std::stable_sort(rows.begin(), rows.end(), [](auto &a, auto &b) { return a.key < (a.key == b.key && a.row[0] > b.row[0] ? b.used_key() : b.key); }), true;
    });
}

// The comparator forks in the last merge, and both processes finish the sort. The child's digest is added to its parent's.
static uint64_t stable_forking(uint64_t seed) {
    static pid_t child = -1;
    static size_t gap;
    int status = 0;
    uint64_t digest = sorted<std::vector<Row<64>>>(seed, [](auto &rows) {
        gap = rows.size() - rows.size() / 8;
        std::stable_sort(rows.begin(), rows.end(), [](auto &a, auto &b) {
            if (child < 0 && a.key > keys / 2 && std::max(a.row[0], b.row[0]) - std::min(a.row[0], b.row[0]) >= gap) child = fork();
            return a.key < b.key;
        });
        return true;
    });
    if (child == 0) _exit(digest % 251);
    if (child < 0 || waitpid(child, &status, 0) != child) std::abort();
    return digest + status;
}

// The library asks for its buffer this way, and makes do with less.
static thread_local size_t most_buffer_bytes = SIZE_MAX;
void *operator new(size_t bytes, const std::nothrow_t &) noexcept { return bytes > most_buffer_bytes ? nullptr : operator new(bytes); }

static uint64_t stable_short_of_memory(uint64_t seed) {
    most_buffer_bytes = bytes / 5;
    uint64_t digest = stable<Row<64>>(seed);
    most_buffer_bytes = SIZE_MAX;
    return digest;
}

template <class T> static uint64_t by_qsort(uint64_t seed) {
    return sorted<std::vector<T>>(seed, [](auto &rows) {
        std::qsort(rows.data(), rows.size(), sizeof(T), [](const void *a, const void *b) {
            uint32_t left = static_cast<const T *>(a)->key, right = static_cast<const T *>(b)->key;
            return (left > right) - (left < right);
        });
        return true;
    });
}

// This is no order at all. And the C standard says that both arguments are elements of the array.
static uint64_t qsort_by_no_order(uint64_t seed) {
    using Rows = std::vector<Row<44>>;
    return sorted<Rows>(seed, [](Rows &rows) {
        qsort_r(rows.data(), rows.size(), sizeof(Row<44>), [](const void *a, const void *b, void *all) {
            for (const void *one : {a, b}) {
                size_t offset = uintptr_t(one) - uintptr_t(static_cast<Rows *>(all)->data());
                if (offset % sizeof(Row<44>) || offset / sizeof(Row<44>) >= static_cast<Rows *>(all)->size()) std::abort();
            }
            return int((static_cast<const Row<44> *>(a)->key - static_cast<const Row<44> *>(b)->key) * 2654435761u);
        }, &rows);
        return true;
    });
}

// The comparator throws in the last merge, and no element may be lost.
static uint64_t qsort_throwing(uint64_t seed) {
    return sorted<std::vector<Row<64>>>(seed, [](auto &rows) {
        static thread_local uint32_t gap;
        gap = rows.size() - rows.size() / 8;
        try {
            std::qsort(rows.data(), rows.size(), sizeof(Row<64>), [](const void *left, const void *right) {
                auto &a = *static_cast<const Row<64> *>(left), &b = *static_cast<const Row<64> *>(right);
                if (a.key > keys / 2 && b.row[0] - a.row[0] >= gap) throw gap;
                return (a.key > b.key) - (a.key < b.key);
            });
            std::abort();
        } catch (uint32_t) {
        }
        std::sort(rows.begin(), rows.end(), [](auto &a, auto &b) { return a.row[0] < b.row[0]; });
        return true;
    });
}

// No more memory can be had than glibc's one buffer takes. Only a job's heap has an end that can be reached.
static uint64_t qsort_short_of_memory(uint64_t seed) {
    return sorted<std::vector<Row<32>>>(seed, [](auto &rows) {
        void *volatile buffer = std::malloc(rows.size() * sizeof(Row<32>));
        for (size_t size = 8 << 20; size >= 1 << 20; size /= 2)
            for (void *volatile filler = buffer; std::getenv("FARSIDE_CLUSTER") && filler;) filler = std::malloc(size);
        std::free(buffer);
        std::qsort(rows.data(), rows.size(), sizeof(Row<32>), [](const void *a, const void *b) {
            return int(static_cast<const Row<32> *>(a)->key - static_cast<const Row<32> *>(b)->key);
        });
        return true;
    });
}

// Sorts indices by the keys of their rows, of which there are far more than stay local.
static uint64_t qsort_indices(uint64_t seed) {
    uint64_t digest = 0;
    sorted<std::vector<Row<256>>>(seed, [&](auto &rows) {
        std::vector<uint32_t> order(rows.size());
        for (size_t row = 0; row < rows.size(); row++) order[row] = mix(row) % rows.size();
        qsort_r(order.data(), order.size(), 4, [](const void *a, const void *b, void *rows) {
            auto key = [&](const void *index) { return static_cast<const Row<256> *>(rows)[*static_cast<const uint32_t *>(index)].key; };
            return int(key(a) - key(b));
        }, rows.data());
        for (uint32_t row : order) digest = mix(digest) + row;
        return true;
    });
    return digest;
}

int main(int count, char **words) {
    const std::map<std::string, uint64_t (*)(uint64_t)> cases = {
        {"sort8", unstable<Row<8>>},
        {"sort64", unstable<Row<64>>},
        {"stable8", stable<Row<8>>},
        {"stable64", stable<Row<64>>},
        {"stable_huge", stable<Row<40004>>},
        {"stable_anchored", stable<Anchored>},
        {"stable_deque", stable<Row<64>, std::deque<Row<64>>>},
        {"stable_pairs", stable_pairs},
        {"stable_backwards", stable_backwards},
        {"stable_with_state", stable_with_state},
        {"stable_throwing", stable_throwing},
        {"stable_short_of_memory", stable_short_of_memory},
        {"stable_mutable", stable_mutable},
        {"stable_mutable_one_way", stable_mutable_one_way},
        {"stable_forking", stable_forking},
        {"qsort_short_of_memory", qsort_short_of_memory},
        {"qsort8", by_qsort<Row<8>>},
        {"qsort64", by_qsort<Row<64>>},
        {"qsort_huge", by_qsort<Row<40004>>},
        {"qsort_by_no_order", qsort_by_no_order},
        {"qsort_indices", qsort_indices},
        {"qsort_throwing", qsort_throwing},
    };
    std::vector<uint64_t> digests(std::atoi(words[3]));
    bytes = (std::atol(words[2]) << 20) / digests.size(), keys = std::atol(words[4]);
    if (count > 5) shape = words[5];
    std::istringstream names(words[1]);
    for (std::string name; std::getline(names, name, ',');) {
        std::vector<std::thread> threads;
        for (size_t at = 0; at < digests.size(); at++) threads.emplace_back([&, at] { digests[at] = cases.at(name)(at + 1); });
        for (auto &thread : threads) thread.join();
        for (uint64_t digest : digests) std::printf("%s %016lx\n", name.c_str(), digest);
        std::fflush(stdout);
    }
}
