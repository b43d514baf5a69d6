// Takes the place of numpy's vectorised argsort and argpartition. Those are not stable, so this makes the very same moves, but on a copy of the keys too.

#include "x86_simd_qsort.hpp"
#include "x86-simd-sort/src/x86simdsort-static-incl.h"

#include <optional>

#include "numpy_orders.hpp"

namespace {

#ifdef __AVX512DQ__
template <class T> using Vector = std::conditional_t<sizeof(T) == 4, ymm_vector<T>, zmm_vector<T>>;
#else
template <class T> using Vector = std::conditional_t<sizeof(T) == 4, avx2_half_vector<T>, avx2_vector<T>>;
#endif

template <class T> struct NansLast {
    using type = T;
    static bool less(T left, T right) { return left == left && !(left >= right); }
};

// The one place that must get its item, if the others need only lie on its right sides.
using Wanted = std::optional<size_t>;

// `keys` are those of `indices` in `table`, and `order` is room for FEW indices.
template <class T> void sort_part(T *table, T *keys, size_t *indices, size_t count, Wanted wanted, size_t depth, size_t *order) {
    if (depth == 0) return std_argsort(table, indices, 0, count);
    if (count <= farside::FEW) {
        std::iota(order, order + count, 0);
        if (wanted) argselect_<Vector<T>, Vector<size_t>>(keys, order, *wanted, 0, count - 1, depth);
        else argsort_<Vector<T>, Vector<size_t>>(keys, order, 0, count - 1, depth, 0);
        std::transform(order, order + count, order, [indices](size_t at) { return indices[at]; });
        std::copy_n(order, count, indices);
        return;
    }
    constexpr size_t lanes = Vector<T>::numlanes;
    for (size_t lane = 0; lane <= lanes; lane++) order[lane] = (count - 1) / lanes * lane;
    T pivot = get_pivot_64bit<Vector<T>>(keys, order, 0, lanes), least = Vector<T>::type_max(), most = Vector<T>::type_min();
    size_t below = kvpartition_unrolled<Vector<T>, Vector<size_t>, 4>(keys, indices, 0, count, pivot, &least, &most);
    if (pivot != least && (!wanted || *wanted < below)) sort_part(table, keys, indices, below, wanted, depth - 1, order);
    if (pivot == most || (wanted && *wanted < below)) return;
    if (wanted) *wanted -= below;
    sort_part(table, keys + below, indices + below, count - below, wanted, depth - 1, order);
}

// Returns whether it has.
template <class T> bool sort_large(T *table, ptrdiff_t *indices, ptrdiff_t count, Wanted wanted = {}) {
    if (count <= farside::FEW) return false;
    if (std::any_of(table, table + count, [](T key) { return key != key; })) {
        return !wanted && farside::sort_keyed<NansLast<T>>(table, indices, count, [](auto items, ptrdiff_t count) {
            std::sort(items, items + count, [](auto &left, auto &right) { return NansLast<T>::less(left.key, right.key); });
            return 0;
        });
    }
    if (!wanted && std::is_sorted(table, table + count)) return true;
    auto keys = farside::room_for<T>(count);
    auto order = farside::room_for<size_t>(farside::FEW);
    if (!keys || !order) return false;
    std::transform(indices, indices + count, keys.get(), [table](ptrdiff_t index) { return table[index]; });
    sort_part(table, keys.get(), reinterpret_cast<size_t *>(indices), count, wanted, 2 * size_t(log2(count)), order.get());
    return true;
}

}  // namespace

#define ARGSORT(T)                                                                                                           \
    template <> void np::qsort_simd::NPY_CPU_DISPATCH_CURFX(ArgQSort)(T * table, npy_intp * indices, npy_intp count) {       \
        if (!sort_large(table, indices, count)) x86simdsortStatic::argsort(table, reinterpret_cast<size_t *>(indices), count, true); \
    }                                                                                                                        \
    template <> void np::qsort_simd::NPY_CPU_DISPATCH_CURFX(ArgQSelect)(T * table, npy_intp * indices, npy_intp count, npy_intp wanted) { \
        if (sort_large(table, indices, count, wanted)) return;                                                               \
        x86simdsortStatic::argselect(table, reinterpret_cast<size_t *>(indices), wanted, count, true);                       \
    }
ARGSORT(uint32_t) ARGSORT(int32_t) ARGSORT(float) ARGSORT(uint64_t) ARGSORT(int64_t) ARGSORT(double)
