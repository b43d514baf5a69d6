/* Whether a table that is used at random fits in the job's local memory.
 *
 * While it does, the wheel's own code is the fastest: the pager's threads fetch its sweeps on other cores. No answer here changes a result. */
#pragma once

#include <dlfcn.h>
#include <stddef.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

/* Whether even small inputs are treated as if they did not fit. It gains no speed, and so is off by default: tests turn it on, so that
 * the packages' own suites reach our code. See journal/driver-python-exactness.md. */
static inline int farside_serves_all(void) {
    static int answer = -1;
    return answer < 0 ? answer = getenv("TUNED_NUMPY_ALL_SIZES") != NULL : answer;
}

/* The most that a table may take. The sweeps beside it need the last quarter. A profiling run has no room, so that it sees the tuned loops. */
static inline size_t farside_room(void) {
    static size_t (*capacity)(void);
    static int is_known;
    if (!__atomic_load_n(&is_known, __ATOMIC_ACQUIRE)) {
        capacity = (size_t (*)(void))dlsym(NULL, "farside_capacity_bytes");
        __atomic_store_n(&is_known, 1, __ATOMIC_RELEASE);
    }
    return farside_serves_all() ? 0 : capacity ? capacity() / 4 * 3 : SIZE_MAX;
}

/* Numbers of four or eight bytes. */
typedef struct {
    const char *start;
    ptrdiff_t stride;
    size_t count, width;
    int is_float;
} farside_keys;

/* Keys that pandas takes for equal have one hash: both zeros, and all NaNs. */
static inline uint64_t farside_hash(farside_keys keys, size_t at, uint64_t seed) {
    const char *key = keys.start + (ptrdiff_t)at * keys.stride;
    uint64_t bits, sign = keys.width == 8 ? 1ull << 63 : 1u << 31, infinity = keys.width == 8 ? 0x7ffull << 52 : 0xffu << 23;
    uint32_t narrow;
    bits = keys.width == 8 ? *(uint64_t *)memcpy(&bits, key, 8) : *(uint32_t *)memcpy(&narrow, key, 4);
    if (keys.is_float) bits = (bits & ~sign) > infinity ? infinity + 1 : bits == sign ? 0 : bits;
    bits = (bits ^ seed) * 0x9e3779b97f4a7c15;
    return (bits ^ bits >> 32) * 0xd6e8feb86659fd93;
}

/* Each sampled block costs a fault, and breaks up a line that the sweep would have had whole. So the blocks are few and long.
 * A sample that leaves a doubt is followed by one whose blocks are `FARSIDE_BLOCK_GROWTH` times as long. */
enum { FARSIDE_FIRST_BLOCK = 8192, FARSIDE_BLOCK_GROWTH = 8, FARSIDE_SAMPLED_BLOCKS = 32 };

/* So that few keys share a mark, at most one mark in sixteen is set. */
enum { FARSIDE_MARK_BITS = 20, FARSIDE_MAX_MARKED = 1 << (FARSIDE_MARK_BITS - 4) };

/* Counts distinct keys roughly, until they are over `enough`. It marks only one key in `share`, chosen by its hash. */
typedef struct {
    uint8_t *marks;
    size_t share, enough, distinct;
} farside_census;

/* For up to `rows` keys. The caller frees its marks. Without room for those, it counts nothing. */
static inline farside_census farside_begin_census(size_t rows, size_t enough) {
    farside_census census = {(uint8_t *)calloc(1 << (FARSIDE_MARK_BITS - 3), 1), 1, enough, 0};
    while ((rows < enough ? rows : enough) / census.share > FARSIDE_MAX_MARKED) census.share *= 2;
    return census;
}

/* Adds the blocks of `length` keys that begin at `first`, and every `step` from there. Returns how many of their keys were new. */
static inline size_t farside_count_blocks(farside_census *census, farside_keys keys, size_t first, size_t step, size_t length) {
    const size_t share = census->share, before = census->distinct;
    uint8_t *const marks = census->marks;
    size_t distinct = before;
    for (; marks && first < keys.count && distinct <= census->enough; first += step) {
        for (size_t at = first; at < first + length && at < keys.count; at++) {
            const uint64_t hash = farside_hash(keys, at, 0), mark = hash >> (64 - FARSIDE_MARK_BITS);
            if (hash >> 16 & (share - 1) || marks[mark / 8] >> mark % 8 & 1) continue;
            marks[mark / 8] |= 1 << mark % 8;
            distinct += share;
        }
    }
    census->distinct = distinct;
    return distinct - before;
}

/* Whether a table with so many bytes for each distinct key would outgrow the room, if all of these keys are new to it. To know takes
 * a sweep, so samples come first: new keys come no faster in the unread rows than in a sample's second half. They may come no slower
 * either, however few the first half had, as busy keys can hide a long tail. */
static inline int farside_outgrows(farside_keys keys, size_t bytes_each, size_t keys_so_far) {
    const size_t fitting = farside_room() / bytes_each, most = fitting > keys_so_far ? fitting - keys_so_far : 0;
    const size_t step = keys.count / FARSIDE_SAMPLED_BLOCKS;
    if (keys.count <= most) return 0;
    for (size_t length = FARSIDE_FIRST_BLOCK; length <= step / 2; length *= FARSIDE_BLOCK_GROWTH) {
        farside_census sample = farside_begin_census(length * FARSIDE_SAMPLED_BLOCKS, most);
        farside_count_blocks(&sample, keys, 0, 2 * step, length);
        const size_t new_keys = farside_count_blocks(&sample, keys, step, 2 * step, length);
        const double unread_halves = 2.0 * (step - length) / length;
        free(sample.marks);
        if (sample.distinct > most) return 1;
        if (sample.distinct + new_keys * unread_halves <= most) return 0;
    }
    farside_census all = farside_begin_census(keys.count, most);
    farside_count_blocks(&all, keys, 0, FARSIDE_FIRST_BLOCK, FARSIDE_FIRST_BLOCK);
    free(all.marks);
    return all.distinct > most;
}

/* From this many bytes of a table for each row that is taken, gathering the rows costs less than sweeping the table. */
enum { FARSIDE_GATHERED_BYTES = 128 };

/* Whether page faults serve a selection of `count` rows from a table: if that fits, or if the rows are many and seem to be in order. */
static inline int farside_faults_serve(size_t table_bytes, const intptr_t *rows, ptrdiff_t stride, size_t count) {
    const size_t room = farside_room(), step = count / FARSIDE_SAMPLED_BLOCKS;
    if (table_bytes <= room) return 1;
    if (room == 0 || step == 0 || table_bytes / FARSIDE_GATHERED_BYTES > count) return 0;
    intptr_t before = -1;
    for (size_t at = 0; at < count; at += step) {
        const intptr_t row = *(const intptr_t *)((const char *)rows + (ptrdiff_t)at * stride);
        if (row <= before) return 0;
        before = row;
    }
    return 1;
}
