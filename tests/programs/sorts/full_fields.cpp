// Sorts rows by `strcmp` of a field without a terminator, which reads on into the next row, or past the library's copy on the stack.
// Usage: full_fields ROWS [by hand]. With the second argument, the comparator itself ends the text of a copy.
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

__attribute__((noinline)) static bool precedes_by_hand(const Row &a, const Row &b) {
    char terminated[sizeof a.code + 1] = {};
    memcpy(terminated, a.code, sizeof a.code);
    const bool is_copy = uintptr_t(&a) - uintptr_t(terminated) < 4096;
    return strcmp(is_copy ? terminated : a.code, b.code) < 0;
}

int main(int count_of_words, char **words) {
    const size_t count = atol(words[1]);
    std::vector<Row> rows(count + 1);
    uint64_t random = 1, digest = 0;
    for (size_t at = 0; at < count; at++) {
        rows[at].id = at & 0xffffff;
        for (char &letter : rows[at].code) letter = 'A' + ((random = random * 6364136223846793005u + 1) >> 62);
    }
    if (count_of_words > 2) std::stable_sort(rows.begin(), rows.end() - 1, precedes_by_hand);
    else std::stable_sort(rows.begin(), rows.end() - 1, [](const Row &a, const Row &b) { return strcmp(a.code, b.code) < 0; });
    for (const Row &row : rows) digest = digest * 1000003 + row.id;
    printf("%016lx\n", digest);
}
