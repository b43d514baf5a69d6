// Loops that are tuned on a kind input, and then given one that breaks what the profile saw.
//
//   slow_paths kind|cruel

#include <atomic>
#include <cinttypes>
#include <cstdio>
#include <cstring>
#include <new>
#include <thread>
#include <vector>

namespace {

constexpr size_t kRows = 4 << 20;
constexpr size_t kUpdates = 1 << 19;
constexpr size_t kSeldom = 1 << 19;

using Column = std::vector<uint64_t>;

uint64_t mix(uint64_t x) {
    x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
    return (x ^ (x >> 27)) * 0x94d049bb133111eb;
}

[[gnu::noinline]] void report(const char *name, const Column &column) {
    uint64_t digest = 0;
    for (uint64_t value : column) digest = digest * 31 + value;
    printf("%s %016" PRIx64 "\n", name, digest);
}

[[gnu::noinline]] void scale(uint64_t *to, const uint64_t *from, size_t count) {
    for (size_t i = 0; i < count; i++) to[i] = from[i] * 3 + 1;
}

[[gnu::noinline]] size_t copy_until(uint64_t *to, const uint64_t *from, size_t count, uint64_t last) {
    for (size_t i = 0; i < count; i++) {
        to[i] = from[i] + 5;
        if (from[i] == last) return i;
    }
    return count - 1;
}

// The stamp is reloaded between a record's stores, for it may be one of them.
[[gnu::noinline]] void build(uint64_t *rows, size_t count, const uint64_t *stamp) {
    for (size_t i = 0; i < count; i++) {
        uint64_t *row = rows + 8 * i;
        memset(row, 1, 8 * sizeof *row);
        row[2] = *stamp + i;
    }
}

// Its hook may read what it has written, change what it is about to read, or throw.
using Hook = void (*)(uint64_t *to, uint64_t *from, size_t i);

[[gnu::noinline]] void visit(uint64_t *to, uint64_t *from, size_t count, Hook hook) {
    for (size_t i = 0; i < count; i++) {
        to[i] = from[i] ^ i;
        if (i % kSeldom == 1000) hook(to, from, i);
    }
}

void ignore(uint64_t *, uint64_t *, size_t) {}

void meddle(uint64_t *to, uint64_t *from, size_t i) {
    from[i + 1] += to[i];
    to[i - 1] = 7;
}

void fail(uint64_t *to, uint64_t *, size_t i) {
    if (i > 3 * kSeldom) throw to[i];
}

const uint64_t *watched;
void *volatile kept;

// A refused allocation runs the new-handler, which must see what the loop has stored.
[[gnu::noinline]] void allocate(uint64_t *to, size_t count, size_t bytes) {
    watched = to + 999;
    std::set_new_handler([] { throw *watched; });
    try {
        for (size_t i = 0; i < count; i++) {
            to[i] = mix(~i);
            if (i % kSeldom == 1000) kept = operator new(bytes);
        }
    } catch (uint64_t seen) {
        printf("refused %" PRIu64 "\n", seen);
    }
    std::set_new_handler(nullptr);
}

[[gnu::noinline]] void produce(uint64_t *to, size_t count, std::atomic<size_t> &ready) {
    for (size_t i = 0; i < count; i++) {
        to[i] = mix(i);
        if (i % kSeldom == kSeldom - 1) ready.store(i + 1, std::memory_order_release);
    }
}

[[gnu::noinline]] uint64_t consume(const uint64_t *from, size_t count, const std::atomic<size_t> &ready) {
    uint64_t sum = 0;
    for (size_t i = 0; i < count; i++) {
        while (i % kSeldom == 0 && ready.load(std::memory_order_acquire) <= i) std::this_thread::yield();
        sum += from[i];
    }
    return sum;
}

[[gnu::noinline]] void tally(Column &counts, size_t keys, size_t growth) {
    for (size_t i = 0; i < kUpdates; i++) {
        size_t key = mix(i) % (keys + i * growth);
        if (key >= counts.size()) counts.resize(key + key / 8);
        counts[key] += i;
    }
}

} // namespace

int main(int, char **argv) {
    bool cruel = !strcmp(argv[1], "cruel");
    Column a(kRows), b(kRows);
    for (size_t i = 0; i < kRows; i++) a[i] = mix(i + 1);

    scale(b.data(), a.data(), kRows);
    scale(cruel ? a.data() + 1 : b.data(), a.data(), kRows - 1);
    scale(cruel ? a.data() : b.data(), a.data() + 3, kRows - 3);
    report("aliased", a);

    size_t last = copy_until(b.data(), a.data(), kRows, cruel ? a[kRows / 2 + 17] : 0);
    printf("stopped %zu at %" PRIu64 "\n", last, b[last]);
    report("early exit", b);

    uint64_t stamp = 9;
    build(b.data(), kRows / 8, cruel ? &b[kRows / 2 + 1] : &stamp);
    report("records", b);

    visit(b.data(), a.data(), kRows, cruel ? meddle : ignore);
    report("calls", b);

    try {
        visit(a.data(), b.data(), kRows, cruel ? fail : ignore);
    } catch (uint64_t seen) {
        printf("caught %" PRIu64 "\n", seen);
    }
    report("unwinding", a);

    allocate(b.data(), kRows, cruel ? size_t{1} << 50 : 8);

    std::atomic<size_t> ready{0};
    std::thread producer([&] { produce(a.data(), kRows, ready); });
    if (!cruel) producer.join();
    printf("atomics %" PRIu64 "\n", consume(a.data(), kRows, ready));
    if (cruel) producer.join();

    Column counts(6 << 20);
    tally(counts, counts.size(), cruel ? 4 : 0);
    report("growth", counts);
}
