// What a recipe's code knows of far memory. It takes a package's own algorithm unless the data exceeds this.
#pragma once

#include <dlfcn.h>

#include <cstddef>
#include <cstdlib>

namespace farside {

// Zero outside a job. A training is no job, and names a budget by which to reach the code for large data.
static inline ptrdiff_t budget_bytes() {
    static const auto ask = reinterpret_cast<size_t (*)()>(dlsym(RTLD_DEFAULT, "farside_budget_bytes"));
    const char *named = getenv("FARSIDE_TRAINING_BUDGET");
    return named ? atol(named) : ask ? ask() : 0;
}

// Whether random accesses to so many bytes would miss.
static inline bool is_far(ptrdiff_t bytes) {
    const ptrdiff_t budget = budget_bytes();
    return budget > 0 && bytes > budget / 2;
}

}  // namespace farside
