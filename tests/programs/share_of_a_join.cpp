// Adds rows to the entries of a hash table with long keys, in eight passes that each take their own share of the rows.
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <string>
#include <unordered_map>
#include <vector>

struct Totals {
    uint64_t terms[4], cents, rows;
};

static uint64_t mix(uint64_t x) {
    x = (x + 1) * 0x9e3779b97f4a7c15;
    return (x ^ x >> 32) * 0xbf58476d1ce4e5b9 >> 16;
}

static std::string key(uint64_t member) { return "member-" + std::to_string(100000000000 + member); }

int main(int, char **argv) {
    uint64_t rows = atol(argv[1]), sum = 0;
    std::vector<std::string> keys(rows);
    for (uint64_t row = 0; row < rows; row++) keys[row] = key(mix(row) % (rows / 2));
    std::unordered_map<std::string, Totals> members(rows / 2);
#ifdef COMPUTES_KEYS
    for (uint64_t member = 0; member < rows / 2; member++) members[key(member)];
#else
    for (uint64_t row = 0; row < rows / 2; row++) members[keys[row]];
#endif
    for (volatile uint64_t pass = 0; pass < 8; pass++)
        for (uint64_t row = 0, share = pass; row < rows; row++) {
            if (mix(~row) % 8 != share) continue;
            auto found = members.find(keys[row]);
            if (found != members.end()) sum += (found->second.cents += row) * ++found->second.rows;
        }
    printf("%lx\n", sum);
}
