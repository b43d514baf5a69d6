// Built twice, with two values of STEP: the libraries then have functions of the same names, with different bodies.
#include <cstdint>
#include <stdexcept>
#include <vector>

namespace {
std::vector<uint64_t> values;
}

extern "C" void load(uint64_t count) {
    if (count == 0) throw std::invalid_argument("an empty table");
    values.resize(count);
    for (uint64_t at = 0; at < count; at++) values[at] = at * 0x9e3779b97f4a7c15 >> 20;
}

extern "C" uint64_t chase() {
    uint64_t sum = 0, count = values.size();
    for (uint64_t at = 0; at < count; at += STEP) sum += values[values[at] % count];
    return sum;
}

extern "C" uint64_t peak() {
    uint64_t most = 0;
    for (uint64_t value : values) most = value % 1000003 > most ? value % 1000003 : most;
    return most;
}

// More than `dlopen` could find in the static block of thread-locals.
thread_local char scratch[64 << 10];
