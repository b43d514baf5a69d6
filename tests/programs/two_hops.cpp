// Builds long lists side by side. For a sample of each, it counts the elements of the short lists that those name.
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <vector>

using Lists = std::vector<std::vector<uint32_t>>;

static uint64_t mix(uint64_t x) {
    x = (x + 1) * 0x9e3779b97f4a7c15;
    return (x ^ x >> 32) * 0xbf58476d1ce4e5b9 >> 16;
}

// A store of a byte may change anything, so the compiler loads each list's ends again after it.
__attribute__((noinline)) uint64_t count(const Lists &first, const Lists &second, uint8_t *counts) {
    uint64_t sum = 0;
    for (const auto &list : first) {
        size_t stride = list.size() / 64 + 1;
        for (size_t at = 0; at < list.size(); at += stride)
            for (uint32_t other : second[list[at]]) sum += counts[other]++;
    }
    return sum;
}

int main(int, char **argv) {
    uint64_t rows = atol(argv[1]);
    Lists first(rows / 100), second(rows);
    for (uint64_t row = 0; row < rows; row++) {
        second[row].resize(12 + mix(row) % 16);
        for (size_t at = 0; at < second[row].size(); at++) second[row][at] = mix(row * 32 + at) % 1000;
    }
    for (uint64_t row = 0; row < 20 * rows; row++) first[mix(row) % first.size()].push_back(mix(~row) % rows);
    std::vector<uint8_t> counts(1000);
    printf("%lx\n", count(first, second, counts.data()));
}
