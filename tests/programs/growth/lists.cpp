// Two threads push ROWS elements of each of three types onto their shares of many vectors, a few of which grow very long.
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <thread>
#include <vector>

static uint64_t mix(uint64_t x) {
    x = (x + 1) * 0x9e3779b97f4a7c15;
    return (x ^ x >> 32) * 0xbf58476d1ce4e5b9 >> 16;
}

template <class T, class Push, class Value> void invert(uint64_t rows, Push push, Value value) {
    std::vector<std::vector<T>> lists(rows / 24);
    auto fill = [&](uint64_t share) {
        for (uint64_t row = 0; row < rows; row++) {
            uint64_t key = mix(row) % (row % 4 ? lists.size() : 2);
            if (key % 2 == share) push(lists[key], row);
        }
    };
    std::thread first(fill, 0), second(fill, 1);
    first.join(), second.join();
    uint64_t sum = 0;
    for (const auto &list : lists)
        for (const T &element : list) sum = sum * 31 + value(element);
    printf("%lx\n", sum);
    fflush(stdout);
}

int main(int, char **argv) {
    uint64_t rows = atol(argv[1]);
    auto push_pair = [](auto &list, uint64_t row) { list.emplace_back(row, mix(row) % 1000); };
    auto of_pair = [](const auto &pair) { return pair.first + uint64_t(pair.second); };
    invert<uint64_t>(rows, [](auto &list, uint64_t row) { list.push_back(row); }, [](uint64_t row) { return row; });
    invert<std::pair<uint32_t, float>>(rows, push_pair, of_pair);
    invert<std::pair<uint16_t, double>>(rows, push_pair, of_pair);
}
