// Counts the friends of friends of every twentieth vertex, and searches its own list for each of them.
#include <algorithm>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <vector>

static uint64_t mix(uint64_t x) {
    x = (x + 1) * 0x9e3779b97f4a7c15;
    return (x ^ x >> 32) * 0xbf58476d1ce4e5b9 >> 16;
}

int main(int, char **argv) {
    uint64_t vertices = atol(argv[1]), strangers = 0;
    std::vector<std::vector<uint32_t>> friends(vertices);
    for (uint64_t edge = 0; edge < 20 * vertices; edge++) friends[mix(edge) % vertices].push_back(edge / 20);
    for (uint64_t vertex = 0; vertex < vertices; vertex += 20) {
        const auto &own = friends[vertex];
        for (uint32_t first : own)
            for (uint32_t second : friends[first]) strangers += !std::binary_search(own.begin(), own.end(), second);
    }
    printf("%lu\n", strangers);
}
