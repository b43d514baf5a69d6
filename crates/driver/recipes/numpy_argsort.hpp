// numpy's default argsort partitions indices, and looks each one's key up at random. Its library's sort of keys with values partitions by
// the very same steps. So large ranges carry their keys along, as sweeps, and each small one is left to the argsort itself, on keys that lie
// together. Every step sees the same keys in the same places, so even ties end as they do in the wheel.
//
// This is compiled once for each instruction set, so it has nothing that the linker could share between those.
#pragma once

#include "room.h"

// `keys[i]` is `table[indices[i]]`. The other arguments are those of `argsort_`.
template <class vtype, class argtype, class T>
static void argsort_carrying(T *table, T *keys, arrsize_t *indices, arrsize_t count, arrsize_t max_iters) {
    // The least is where `argsort_` stops partitioning. The other fits a processor's cache.
    const arrsize_t few = farside_serves_all() ? 256 : 1 << 16;
    if (count <= few || max_iters == 0) {
        const auto places = (arrsize_t *)malloc(count * sizeof(arrsize_t));
        if (!places) return argsort_<vtype, argtype>(table, indices, 0, count - 1, max_iters, 0);
        for (arrsize_t at = 0; at < count; at++) places[at] = at;
        argsort_<vtype, argtype>(keys, places, 0, count - 1, max_iters, 0);
        for (arrsize_t at = 0; at < count; at++) places[at] = indices[places[at]];
        memcpy(indices, places, count * sizeof *places);
        return free(places);
    }
    // The pivot comes from one key for each lane, at even steps.
    constexpr arrsize_t lanes = vtype::numlanes;
    arrsize_t samples[lanes + 1];
    for (arrsize_t lane = 0; lane <= lanes; lane++) samples[lane] = lane * ((count - 1) / lanes);
    const T pivot = get_pivot_64bit<vtype>(keys, samples, 0, lanes);
    T smallest = vtype::type_max(), biggest = vtype::type_min();
    const arrsize_t middle = kvpartition_unrolled<vtype, argtype, 4>(keys, indices, 0, count, pivot, &smallest, &biggest);
    if (pivot != smallest) argsort_carrying<vtype, argtype>(table, keys, indices, middle, max_iters - 1);
    if (pivot != biggest) argsort_carrying<vtype, argtype>(table, keys + middle, indices + middle, count - middle, max_iters - 1);
}

// Stands in for the outermost call of `argsort_`.
template <class vtype, class argtype, class T>
static void argsort_by_sweeps(T *table, arrsize_t *indices, arrsize_t count, arrsize_t max_iters) {
    const auto keys = count > farside_room() / (sizeof *table + sizeof *indices) ? (T *)malloc(count * sizeof *table) : nullptr;
    if (!keys) return argsort_<vtype, argtype>(table, indices, 0, count - 1, max_iters, 0);
    for (arrsize_t at = 0; at < count; at++) keys[at] = table[indices[at]];
    argsort_carrying<vtype, argtype>(table, keys, indices, count, max_iters);
    free(keys);
}
