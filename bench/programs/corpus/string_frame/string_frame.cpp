// A columnar frame with strings in the manner of Arrow: encodes one column by a dictionary, groups by it, and takes rows.

#include "../../corpus/keys/keys.h"

#include <algorithm>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

namespace {

constexpr size_t CITIES = 20'000;
// Two string columns with their offsets, two numbers, a code, and the half of the rows that are taken.
constexpr size_t BYTES_PER_ROW = (12 + 8) + (34 + 8) + 12 + 4 + (8 + 34 + 8) / 2 + 24;

struct Strings {
    std::vector<uint64_t> offsets{0};
    std::vector<char> bytes;

    size_t size() const { return offsets.size() - 1; }
    std::string_view operator[](size_t row) const { return {&bytes[offsets[row]], offsets[row + 1] - offsets[row]}; }

    void append(std::string_view text) {
        bytes.insert(bytes.end(), text.begin(), text.end());
        offsets.push_back(bytes.size());
    }

    Strings take(const std::vector<uint32_t> &rows) const {
        Strings taken;
        taken.offsets.resize(rows.size() + 1);
        for (size_t i = 0; i < rows.size(); i++) taken.offsets[i + 1] = taken.offsets[i] + (*this)[rows[i]].size();
        taken.bytes.resize(taken.offsets.back());
#pragma omp parallel for
        for (size_t i = 0; i < rows.size(); i++) {
            std::string_view text = (*this)[rows[i]];
            memcpy(&taken.bytes[taken.offsets[i]], text.data(), text.size());
        }
        return taken;
    }
};

} // namespace

int main(int argc, char **argv) {
    Options options = init_job("string_frame", argc, argv);
    size_t rows = options.bytes / BYTES_PER_ROW;
    double clock = omp_get_wtime();

    Strings city, review;
    std::vector<double> price(rows);
    std::vector<uint32_t> stars(rows);
    for (size_t row = 0; row < rows; row++) {
        uint64_t bits = random_at(options.seed, 0, row);
        city.append("town-" + std::to_string(skewed(random_at(options.seed, 1, row), CITIES)));
        review.append(std::string(8 + bits % 53, char('a' + (bits >> 8) % 26)));
        price[row] = double((bits >> 16) % 500);
        stars[row] = uint32_t((bits >> 40) % 5);
    }
    report_phase("generate", lap(&clock));

    std::unordered_map<std::string_view, uint32_t> dictionary;
    std::vector<uint32_t> code(rows);
    for (size_t row = 0; row < rows; row++) code[row] = dictionary.try_emplace(city[row], uint32_t(dictionary.size())).first->second;
    report_phase("encode", lap(&clock));

    std::vector<double> total(dictionary.size());
    std::vector<size_t> count(dictionary.size());
    for (size_t row = 0; row < rows; row++) total[code[row]] += price[row], count[code[row]]++;
    std::vector<std::vector<uint32_t>> by_city(dictionary.size());
    for (size_t row = 0; row < rows; row++) {
        if (stars[row] > 0 && price[row] * double(count[code[row]]) < 1.25 * total[code[row]]) by_city[code[row]].push_back(uint32_t(row));
    }
    std::vector<uint32_t> chosen;
    for (const std::vector<uint32_t> &own : by_city) chosen.insert(chosen.end(), own.begin(), own.end());
    report_phase("group", lap(&clock));

    Strings bargains = review.take(chosen);
    report_phase("take", lap(&clock));

    uint64_t digest = 0;
#pragma omp parallel for reduction(+ : digest)
    for (size_t row = 0; row < bargains.size(); row++) digest += digest_pair(row, bargains[row].size() * uint64_t(bargains[row].back()));
    printf("cities %zu\nbargains %zu\ndigest %016" PRIx64 "\n", dictionary.size(), bargains.size(), digest);
}
