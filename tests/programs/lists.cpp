// Two threads each fill a hash table of linked nodes, which rehashes as it grows, and then walk it and free it. All
// of the heap fits locally when they begin. Last, a list whose nodes are the elements of one array is walked in no order.

#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <mutex>
#include <thread>
#include <unordered_map>
#include <vector>

static uint64_t mix(uint64_t x) { return (x ^ x >> 31) * 0xd6e8feb86659fd93 >> 11; }

// A rehash that has begun while the heap fits runs in the loop's original version to its end, by page faults. So the heap
// stops fitting while each table is still small, however far one thread has got ahead of the other.
static std::once_flag outgrown;
static void *volatile ballast;
__attribute__((noinline)) static void outgrow(uint64_t rows) {
    std::call_once(outgrown, [=] { ballast = malloc(64 * rows); });
}

static uint64_t count_keys(uint64_t rows, uint64_t salt) {
    std::unordered_map<uint64_t, uint64_t> counts;
    for (uint64_t row = 0; row < rows; row++) {
#ifndef OUTGROWS_LATE
        if (row == 1000) outgrow(rows);
#endif
        counts[mix(mix(row + salt) % rows)] += row;
    }
    uint64_t digest = 0;
    for (const auto &[key, count] : counts) digest = digest * 3 + (key ^ count);
    return digest;
}

struct Element {
    uint64_t value, unused[3];
    Element *next;
};

static std::vector<Element> link_array(uint64_t count) {
    const uint64_t prime = 2654435761;
    std::vector<Element> elements(count);
    for (uint64_t at = 0; at < count; at++) {
        uint64_t next = (at + prime) % count;
        elements[at] = {mix(at), {}, next ? &elements[next] : nullptr};
    }
    return elements;
}

static uint64_t walk(const std::vector<Element> &elements) {
    uint64_t digest = 0;
    for (const Element *element = elements.data(); element; element = element->next) digest = digest * 3 + element->value;
    return digest;
}

int main(int, char **argv) {
    uint64_t rows = strtoull(argv[1], nullptr, 10), digests[2];
    std::thread other([&] { digests[1] = count_keys(rows, rows); });
    digests[0] = count_keys(rows, 0);
    other.join();
    free(ballast);
    printf("%016lx %016lx %016lx\n", digests[0], digests[1], walk(link_array(rows)));
}
