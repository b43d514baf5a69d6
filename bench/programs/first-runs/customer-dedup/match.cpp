// Sorted-neighbourhood matching: sort by a blocking key, then compare nearby names.
#include <omp.h>

#include <algorithm>

// Older releases of Boost.Sort call std::get_temporary_buffer, which C++17 deprecates.
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wdeprecated-declarations"
#include <boost/sort/sort.hpp>
#pragma GCC diagnostic pop

#include "records.hpp"
#include "rng.h"

namespace {

constexpr size_t kWindow = 4, kMaxEdits = 2;
constexpr uint64_t kMissing = 0;

uint64_t blocking_key(const Record &r, Blocking blocking) {
    if (blocking == Blocking::Address) return hash2(r.postcode, hash_text(r.street));
    const std::string &field = blocking == Blocking::Email ? r.email : r.phone;
    return field.empty() ? kMissing : hash_text(field);
}

// Whether the Levenshtein distance between a and b is at most `edits`.
bool within_edits(std::string_view a, std::string_view b, size_t edits) {
    const size_t same = std::mismatch(a.begin(), a.end(), b.begin(), b.end()).first - a.begin();
    a.remove_prefix(same);
    b.remove_prefix(same);
    if (a.empty() || b.empty()) return a.size() + b.size() <= edits;
    return edits > 0 && (within_edits(a.substr(1), b.substr(1), edits - 1) ||
                         within_edits(a.substr(1), b, edits - 1) ||
                         within_edits(a, b.substr(1), edits - 1));
}

} // namespace

void find_matches(const Records &records, Blocking blocking, std::vector<Match> &matches) {
    std::vector<std::pair<uint64_t, uint32_t>> keys(records.size());
#pragma omp parallel for
    for (size_t i = 0; i < records.size(); i++) keys[i] = {blocking_key(records[i], blocking), i};
    const auto missing = [](const auto &entry) { return entry.first == kMissing; };
    keys.erase(std::remove_if(keys.begin(), keys.end(), missing), keys.end());
    boost::sort::block_indirect_sort(keys.begin(), keys.end(), uint32_t(omp_get_max_threads()));

#pragma omp parallel
    {
        std::vector<Match> found;
#pragma omp for schedule(dynamic, 8192) nowait
        for (size_t i = 0; i < keys.size(); i++) {
            const size_t end = std::min(keys.size(), i + 1 + kWindow);
            for (size_t j = i + 1; j < end && keys[j].first == keys[i].first; j++) {
                const uint32_t a = keys[i].second, b = keys[j].second;
                if (within_edits(records[a].name, records[b].name, kMaxEdits)) {
                    found.emplace_back(a, b);
                    break; // b carries the chain on
                }
            }
        }
#pragma omp critical
        matches.insert(matches.end(), found.begin(), found.end());
    }
}
