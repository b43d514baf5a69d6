#include <stdatomic.h>

#include "billing.h"
#include "rng.h"

/* Adds id to a lock-free, linearly probed set. Returns false if it was there already. */
static bool insert(_Atomic uint64_t *slots, size_t capacity, uint64_t id) {
    for (size_t at = mix(id) % capacity;; at = at + 1 == capacity ? 0 : at + 1) {
        uint64_t found = 0;
        if (atomic_compare_exchange_strong(&slots[at], &found, id)) return true;
        if (found == id) return false;
    }
}

/* The copies of a call are identical, so it does not matter which one survives. */
size_t flag_duplicates(Call *calls, size_t count) {
    size_t capacity = count + count / 2 + 1, duplicates = 0;
    _Atomic uint64_t *slots = xcalloc(capacity, sizeof *slots);
#pragma omp parallel for reduction(+ : duplicates)
    for (size_t i = 0; i < count; i++) {
        if (!insert(slots, capacity, calls[i].id)) {
            calls[i].duplicate = true;
            duplicates++;
        }
    }
    free(slots);
    return duplicates;
}
