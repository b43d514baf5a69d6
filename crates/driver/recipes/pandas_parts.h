/* Deals rows into parts by their keys, and back. Each is one sweep with a cursor for each part, and keeps the order of a part's rows. */

#include "room.h"

enum { FARSIDE_MAX_PARTS = 64 };

/* As many as the room has cursors for. The pager keeps about three lines of 2 MiB for each. */
static inline size_t farside_parts(void) {
    const size_t parts = farside_room() / (6 << 20);
    return parts < 3 ? 3 : parts < FARSIDE_MAX_PARTS ? parts : FARSIDE_MAX_PARTS;
}

/* The seed differs when a part is dealt again. */
static inline void farside_classify(farside_keys keys, size_t parts, uint8_t *part, intptr_t *counts) {
    for (size_t row = 0; row < keys.count; row++) counts[part[row] = (farside_hash(keys, row, keys.count) >> 32) * parts >> 32]++;
}

/* By ranges of `step` labels, with the negative ones in the first. Returns how often a row is in another part than the one before. */
static inline size_t farside_classify_by_range(const intptr_t *labels, size_t count, intptr_t step, uint8_t *part, intptr_t *counts) {
    size_t changes = 0;
    for (size_t row = 0; row < count; row++) {
        counts[part[row] = labels[row] < 0 ? 0 : labels[row] / step]++;
        changes += row > 0 && part[row] != part[row - 1];
    }
    return changes;
}

#define FARSIDE_FOR_EACH_ROW(count, width, step)                                 \
    if (width == 8) for (size_t row = 0; row < count; row++) step(8);            \
    else if (width == 4) for (size_t row = 0; row < count; row++) step(4);       \
    else for (size_t row = 0; row < count; row++) step(1)

static inline void farside_split(farside_keys keys, const uint8_t *part, char **cursors) {
#define FARSIDE_SPLIT(width) memcpy((cursors[part[row]] += width) - width, keys.start + (ptrdiff_t)row * keys.stride, width)
    FARSIDE_FOR_EACH_ROW(keys.count, keys.width, FARSIDE_SPLIT);
}

/* Splits a table that is stored by rows, whose first column is `keys`, in one sweep. The pieces are stored by rows too. */
static inline void farside_split_rows(farside_keys keys, size_t columns, ptrdiff_t column_stride, const uint8_t *part, char **cursors) {
    for (size_t row = 0; row < keys.count; row++) {
        const char *from = keys.start + (ptrdiff_t)row * keys.stride;
        char *to = cursors[part[row]];
        cursors[part[row]] += columns * keys.width;
#define FARSIDE_COPY_CELLS(width) \
    for (size_t column = 0; column < columns; column++) memcpy(to + column * width, from + (ptrdiff_t)column * column_stride, width)
        if (keys.width == 8) FARSIDE_COPY_CELLS(8);
        else if (keys.width == 4) FARSIDE_COPY_CELLS(4);
        else FARSIDE_COPY_CELLS(1);
    }
}

static inline void farside_join(const uint8_t *part, size_t count, char **cursors, size_t width, char *joined) {
#define FARSIDE_JOIN(width) memcpy(joined + row * width, (cursors[part[row]] += width) - width, width)
    FARSIDE_FOR_EACH_ROW(count, width, FARSIDE_JOIN);
}

/* Each part has numbered its keys by their first rows, in `labels`. This numbers all keys so, and lists each one's part in `owners`. */
static inline void farside_number_all(const uint8_t *part, size_t count, char **labels, char **numbers, uint8_t *owners) {
    intptr_t seen[FARSIDE_MAX_PARTS] = {0}, next = 0;
    for (size_t row = 0; row < count; row++) {
        const uint8_t owner = part[row];
        if (((intptr_t *)(labels[owner] += sizeof next))[-1] != seen[owner]) continue;
        ((intptr_t *)numbers[owner])[seen[owner]++] = next;
        owners[next++] = owner;
    }
}

static inline void farside_relabel(intptr_t *labels, size_t count, const intptr_t *numbers) {
    for (size_t row = 0; row < count; row++) labels[row] = labels[row] < 0 ? labels[row] : numbers[labels[row]];
}
