// Stable sorts whose comparators read beyond their elements, and so could see the order of the merges. Usage: neighbours ROWS.
#include <algorithm>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <vector>

struct Row {
    // The last byte is zero, which ends the code of the row before.
    uint32_t id;
    char code[4];
};

// The library's buffer has zeros around it, so that the stock build's result repeats.
void *operator new(size_t bytes, const std::nothrow_t &) noexcept { return (char *)calloc(bytes + 128, 1) + 64; }
void *operator new(size_t bytes) { return operator new(bytes, std::nothrow); }
void operator delete(void *) noexcept {}
void operator delete(void *, size_t) noexcept {}

template <class Less> static void check(const char *name, size_t count, Less less) {
    std::vector<Row> rows(count);
    uint64_t random = 1, digest = 0;
    for (size_t at = 0; at < count; at++) {
        rows[at].id = at & 0xffffff;
        for (char &letter : rows[at].code) letter = 'A' + ((random = random * 6364136223846793005u + 1) >> 63);
    }
    // While runs are short, the library compares a copy on its stack, whose neighbour is anything.
    for (size_t at = 0; at < count; at++) rows[at].code[0] = 'A' + at % (count / 2) % 7;
    std::stable_sort(rows.begin(), rows.end(), [less](const Row &a, const Row &b) {
        return a.code[0] != b.code[0] ? a.code[0] < b.code[0] : less(a, b);
    });
    for (const Row &row : rows) digest = digest * 1000003 + row.id;
    printf("%s %016lx\n", name, digest);
}

static uint64_t word_at(const char *bytes) {
    uint64_t word;
    memcpy(&word, bytes, sizeof word);
    return word;
}

int main(int, char **words) {
    const size_t count = atol(words[1]);
    check("memcmp", count, [](const Row &a, const Row &b) { return memcmp(a.code, b.code, 7) < 0; });
    check("word", count, [](const Row &a, const Row &b) { return word_at(a.code) < word_at(b.code); });
    check("next row", count, [](const Row &a, const Row &b) { return (&a + 1)->id % 8 < (&b + 1)->id % 8; });
    check("row before", count, [](const Row &a, const Row &b) { return (&a - 1)->id % 8 < (&b - 1)->id % 8; });
    check("index", count, [](const Row &a, const Row &b) { return (a.code + 2)[a.id % 4] < (b.code + 2)[b.id % 4]; });
    check("loop", count, [](const Row &a, const Row &b) {
        const char *left = a.code, *right = b.code;
        while (*left && *left == *right) left++, right++;
        return *left < *right;
    });
}
