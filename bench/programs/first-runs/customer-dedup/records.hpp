#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

struct Record {
    std::string name, email, phone, street; // email and phone may be empty
    std::string source;                     // where the record came from
    uint32_t postcode = 0, updated = 0;
    uint64_t spend_cents = 0;
};

using Records = std::vector<Record>;
using Match = std::pair<uint32_t, uint32_t>;

// What two records must share to be compared at all.
enum class Blocking { Email, Phone, Address };

// FNV-1a: unlike std::hash, it is the same in every standard library.
inline uint64_t hash_text(std::string_view text) {
    uint64_t hash = 0xcbf29ce484222325u;
    for (unsigned char c : text) hash = (hash ^ c) * 0x100000001b3u;
    return hash;
}

Records generate(uint64_t seed, size_t count);
void normalise(Records &records);
void find_matches(const Records &records, Blocking blocking, std::vector<Match> &matches);
