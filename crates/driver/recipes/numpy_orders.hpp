// numpy's scalar argsorts move indices and look each key up at random, and its searches take one key at a time: each step is a round trip.
// A stable order, and a place in a sorted table, each have only one right answer. These find it by sweeps and gathers, with numpy's own
// comparisons, and leave the call to numpy if they have no room. Its quicksort of items takes the same steps as that of indices, ties included.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdlib>
#include <memory>
#include <new>

#include "room.h"

namespace farside {

// So many items stay in a processor's cache, and are left to numpy's own code.
constexpr ptrdiff_t FEW = 1 << 16;

static inline bool are_few(ptrdiff_t count) { return count <= (farside_serves_all() ? 0 : FEW); }

// Null if there is no room.
template <class T> std::unique_ptr<T[]> room_for(size_t count) { return std::unique_ptr<T[]>(new (std::nothrow) T[count]); }

// A key with its index, as one of numpy's tags.
template <class Tag> struct Keyed {
    struct __attribute__((packed, aligned(4))) type {
        typename Tag::type key;
        ptrdiff_t index;
    };
    static int less(const type &left, const type &right) { return Tag::less(left.key, right.key); }
};

// Of a sort, only this is tuned: the rest are sweeps, and work within what they have just touched. It copies keys of `bytes`, as `Keyed` has them.
void pair_up(void *items, const void *keys, size_t bytes, const ptrdiff_t *indices, ptrdiff_t count);

// Has `sort` order the keys along with their indices. Returns whether it has.
template <class Tag, class Sort> bool sort_keyed(const void *table, ptrdiff_t *indices, ptrdiff_t count, Sort sort) {
    auto keys = static_cast<const typename Tag::type *>(table);
    if (sizeof *keys != sizeof(int) && sizeof *keys != sizeof(long)) return false;
    if (are_few(count) || (std::is_sorted(indices, indices + count) && std::is_sorted(keys, keys + count, Tag::less))) return false;
    auto items = room_for<typename Keyed<Tag>::type>(count);
    if (!items) return false;
    pair_up(items.get(), keys, sizeof *keys, indices, count);
    if (sort(items.get(), count) != 0) return false;
    for (ptrdiff_t at = 0; at < count; at++) indices[at] = items[at].index;
    return true;
}

template <class T> struct Strided {
    const char *start;
    ptrdiff_t stride;
    T &operator[](ptrdiff_t at) const { return *(T *)(start + at * stride); }
};

template <auto precedes, class T, class Item>
__attribute__((noinline)) void probe(Strided<T> table, ptrdiff_t step, Item *items, ptrdiff_t count) {
    for (ptrdiff_t at = 0; at < count; at++) items[at].index += precedes(table[items[at].index + step], items[at].key) * step;
}

// Halves the ranges of many keys at a time: first in a sample of the table, and then in the table. Returns whether it has.
// In a table that is not sorted, the answers depend on the order of the probes. Finding that out is a sweep, which needs enough keys to pay.
template <class Tag, auto precedes, class T = typename Tag::type>
bool search_together(Strided<T> table, ptrdiff_t length, Strided<T> keys, Strided<ptrdiff_t> places, ptrdiff_t count) {
    constexpr ptrdiff_t SWEPT_PER_SEARCH = 512, MOST_SAMPLES = 16 * FEW;
    if (are_few(length) || count < length / SWEPT_PER_SEARCH) return false;
    const ptrdiff_t gap = std::min(length / MOST_SAMPLES + 8, length), samples = length / gap;
    auto sample = room_for<T>(samples);
    auto batch = room_for<typename Keyed<Tag>::type>(FEW);
    if (!sample || !batch) return false;
    for (ptrdiff_t first = 0; first < length; first += gap) {
        bool descends = false;
        for (ptrdiff_t at = first; at < std::min(first + gap, length - 1); at++) descends |= Tag::less(table[at + 1], table[at]);
        if (descends) return false;
        if (first / gap < samples) sample[first / gap] = table[first];
    }
    for (ptrdiff_t done = 0; done < count; done += FEW) {
        const ptrdiff_t size = std::min(FEW, count - done);
        // Of `span` items from its index on, each key moves to the last that precedes it, if any does.
        auto narrow = [&](Strided<T> within, ptrdiff_t span) {
            for (; span > 1; span -= span / 2) probe<precedes>(within, span / 2, batch.get(), size);
        };
        for (ptrdiff_t at = 0; at < size; at++) batch[at] = {keys[done + at], 0};
        narrow({(char *)sample.get(), sizeof(T)}, samples);
        // The last sample stands for up to two gaps. An index of -1 precedes every key, and is never read.
        const ptrdiff_t span = length - (samples - 1) * gap + 1;
        for (ptrdiff_t at = 0; at < size; at++) batch[at].index = batch[at].index * gap - 1;
        narrow(table, span);
        for (ptrdiff_t at = 0; at < size; at++) places[done + at] = batch[at].index + 1;
    }
    return true;
}

#ifdef FARSIDE_DEFINES_PAIR_UP
template <class Word> struct Bits {
    using type = Word;
    __attribute__((noinline)) static void pair_up(void *items, const void *keys, const ptrdiff_t *indices, ptrdiff_t count) {
        auto pairs = static_cast<typename Keyed<Bits>::type *>(items);
        for (ptrdiff_t at = 0; at < count; at++) pairs[at] = {static_cast<const Word *>(keys)[indices[at]], indices[at]};
    }
};

void pair_up(void *items, const void *keys, size_t bytes, const ptrdiff_t *indices, ptrdiff_t count) {
    (bytes == sizeof(int) ? Bits<int>::pair_up : Bits<long>::pair_up)(items, keys, indices, count);
}
#endif

}  // namespace farside
