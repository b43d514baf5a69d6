/* What pandas_keys.py and pandas_text.py need in C. None of it is tuned: it only sweeps, and works at random within a part of the budget. */

#include <stdint.h>
#include <stdlib.h>
#include <string.h>

/* No two words give the same. */
static inline uint64_t stirred(uint64_t bits) {
    bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ bits >> 27) * 0x94d049bb133111eb;
    return bits ^ bits >> 31;
}

static void hash_each_text(const int64_t *offsets, const uint8_t *data, int64_t count, int64_t *hashes) {
    for (int64_t row = 0; row < count; row++) {
        int64_t at = offsets[row], end = offsets[row + 1];
        uint64_t mixed = stirred(end - at + 1), word;
        for (; end - at >= 8; at += 8) memcpy(&word, data + at, 8), mixed = stirred(mixed ^ word);
        for (word = 0; at < end; at++) word = word << 8 | data[at];
        hashes[row] = stirred(mixed ^ word);
    }
}

/* Rows are taken in chunks of at most 1 << PLACE_BITS. A row's place is its number within its chunk. */
enum { PLACE_BITS = 24, PREFETCH_ROWS = 16 };

typedef struct __attribute__((packed)) { uint64_t hash; uint32_t place; } Record;
typedef struct { uint64_t place : PLACE_BITS, first_row : 64 - PLACE_BITS; } Finding;

/* Open addressing. A slot's `rows` are those up to and with its key's first, so an empty one has none. */
typedef struct { uint64_t hash, rows; } Slot;
typedef struct { Slot *slots; uint64_t mask, keys; } Table;

static inline Slot *slot_of(const Table *table, uint64_t hash) {
    for (uint64_t at = hash;; at++) {
        Slot *slot = &table->slots[at & table->mask];
        if ((slot->hash == hash) | !slot->rows) return slot;
    }
}

static int grow_table(Table *table) {
    const Table larger = {calloc(2 * table->mask + 2, sizeof(Slot)), 2 * table->mask + 1, table->keys};
    if (!larger.slots) return 0;
    for (Slot *slot = table->slots; slot <= table->slots + table->mask; slot++)
        if (slot->rows) *slot_of(&larger, slot->hash) = *slot;
    free(table->slots);
    *table = larger;
    return 1;
}

static inline int64_t part_of(uint64_t hash, int64_t parts) { return (hash >> 32) * parts >> 32; }

/* A counting sort by part. `starts` has zeros for `parts` + 2, and gets the parts' bounds. */
static void sort_chunk(const int64_t *keys, int64_t count, int64_t parts, int64_t *starts, Record *records) {
    for (int64_t at = 0; at < count; at++) starts[part_of(stirred(keys[at]), parts) + 2]++;
    for (int64_t part = 2; part <= parts; part++) starts[part] += starts[part - 1];
    for (int64_t at = 0; at < count; at++) {
        const uint64_t hash = stirred(keys[at]);
        records[starts[part_of(hash, parts) + 1]++] = (Record){hash, at};
    }
}

static int look_up_piece(Table *table, const Record *records, int64_t count, int64_t chunks_row, Finding *findings) {
    for (int64_t at = 0; at < count; at++) {
        if (table->keys > table->mask / 2 && !grow_table(table)) return 0;
        if (at + PREFETCH_ROWS < count) __builtin_prefetch(&table->slots[records[at + PREFETCH_ROWS].hash & table->mask]);
        const Record record = records[at];
        Slot *slot = slot_of(table, record.hash);
        const uint64_t known = slot->rows, rows = known ? known : (uint64_t)chunks_row + record.place + 1;
        *slot = (Slot){record.hash, rows}, table->keys += !known;
        findings[at] = (Finding){record.place, rows - 1};
    }
    return 1;
}

/* Finds for each row the first that has its key. Returns whether there was room.
 * Each chunk is sorted into parts by hash; each part's pieces are looked up in one small table; and each chunk collects what was found. */
static int find_first_rows(const int64_t *keys, int64_t count, int64_t room_bytes, int64_t *firsts) {
    const int64_t fitting = room_bytes / (4 * sizeof(Record)) + 1, length = fitting < 1 << PLACE_BITS ? fitting : 1 << PLACE_BITS;
    const int64_t chunks = count / length + 1, parts = count * 8 * sizeof(Slot) / room_bytes + 1, pitch = parts + 2;
    int64_t *starts = calloc(chunks * pitch, sizeof *starts);
    Record *records = malloc(count * sizeof *records), *sorted = malloc(length * sizeof *sorted);
    Finding *findings = malloc(count * sizeof *findings), *next = findings, **cursors = malloc(parts * sizeof *cursors);
    Table table = {calloc(4, sizeof(Slot)), 3, 0};
    int has_room = starts && records && sorted && findings && cursors && table.slots;

    for (int64_t chunk = 0; has_room && chunk < chunks; chunk++) {
        const int64_t rows = chunk + 1 < chunks ? length : count % length;
        sort_chunk(keys + chunk * length, rows, parts, starts + chunk * pitch, sorted);
        memcpy(records + chunk * length, sorted, rows * sizeof *sorted);
    }
    for (int64_t part = 0; has_room && part < parts; part++) {
        memset(table.slots, 0, (table.mask + 1) * sizeof(Slot));
        table.keys = 0, cursors[part] = next;
        for (int64_t chunk = 0; has_room && chunk < chunks; chunk++) {
            const int64_t *bounds = starts + chunk * pitch + part, rows = bounds[1] - bounds[0];
            has_room = look_up_piece(&table, records + chunk * length + bounds[0], rows, chunk * length, next);
            next += rows;
        }
    }
    free(records), free(table.slots);
    for (int64_t chunk = 0; has_room && chunk < chunks; chunk++) {
        int64_t *collected = (void *)sorted;
        const int64_t *bounds = starts + chunk * pitch;
        for (int64_t part = 0; part < parts; part++) {
            const Finding *found = cursors[part], *end = cursors[part] += bounds[part + 1] - bounds[part];
            for (; found < end; found++) collected[found->place] = found->first_row;
        }
        memcpy(firsts + chunk * length, collected, bounds[parts] * sizeof *firsts);
    }
    free(starts), free(sorted), free(findings), free(cursors);
    return has_room;
}

/* Replaces each row's first row by the number of its key, in the order of first rows, and marks those rows. Returns whether there was room. */
static int number_first_rows(int64_t *firsts, int64_t count, uint8_t *are_first) {
    struct { uint64_t bits, before; } *words = calloc(count / 64 + 1, sizeof *words);
    if (!words) return 0;
    for (uint64_t row = 0, keys = 0; row < (uint64_t)count; row++) {
        const uint64_t first = firsts[row], is_first = first == row;
        if (row % 64 == 0) words[row / 64].before = keys;
        words[row / 64].bits |= is_first << row % 64, keys += is_first, are_first[row] = is_first;
        firsts[row] = words[first / 64].before + __builtin_popcountll(words[first / 64].bits & ((1ull << first % 64) - 1));
    }
    free(words);
    return 1;
}
