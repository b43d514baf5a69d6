// Checks the recipes' helpers without the packages. Prints which tables would outgrow the room: of few keys, of many, of many in clusters,
// of a long tail behind busy keys, and of nearly as many as fit.
#include "../../../crates/driver/recipes/numpy_updates.h"
#include "../../../crates/driver/recipes/pandas_parts.h"
#include <math.h>
#include <stdio.h>

enum { ROWS = 4 << 20, BYTES_EACH = 256, KEYS = 1000, PARTS = 3 };
static uint32_t *rows;

static int outgrows(uint32_t cluster, uint32_t distinct) {
    for (uint32_t row = 0; row < ROWS; row++) rows[row] = row / cluster * 2654435761u % distinct;
    return farside_outgrows((farside_keys){(char *)rows, sizeof *rows, ROWS, sizeof *rows, 0}, BYTES_EACH, 0);
}

// Seven rows in eight have one of a few busy keys, and each of the others has its own.
static int outgrows_with_a_tail(void) {
    for (uint32_t row = 0; row < ROWS; row++) rows[row] = rand() % 8 ? rand() % 40000 : row;
    return farside_outgrows((farside_keys){(char *)rows, sizeof *rows, ROWS, sizeof *rows, 0}, BYTES_EACH, 0);
}

// Deals every second column of a table, from its last cell backwards.
static int are_rows_dealt_whole(void) {
    const uint32_t table[3][4] = {{1, 2, 3, 4}, {5, 6, 7, 8}, {9, 10, 11, 12}};
    const farside_keys last_column = {(char *)&table[2][3], -(ptrdiff_t)sizeof *table, 3, sizeof **table, 0};
    uint32_t first[2], second[4];
    farside_split_rows(last_column, 2, -2 * (ptrdiff_t)sizeof **table, (uint8_t[]){1, 0, 1}, (char *[]){(char *)first, (char *)second});
    return !memcmp(first, (uint32_t[]){8, 6}, sizeof first) && !memcmp(second, (uint32_t[]){12, 10, 4, 2}, sizeof second);
}

// Numbers keys by their first rows, as pandas' kernel does.
static void number(const uint32_t *keys, size_t count, intptr_t *labels) {
    intptr_t known[KEYS] = {0}, next = 0;
    for (size_t row = 0; row < count; row++) labels[row] = (known[keys[row]] = known[keys[row]] ?: ++next) - 1;
}

static int is_numbered_alike_by_parts(void) {
    enum { COUNT = 5 * KEYS };
    static uint32_t pieces[PARTS][COUNT];
    static intptr_t counts[PARTS], labels[PARTS][COUNT], numbers[PARTS][KEYS], whole[COUNT], joined[COUNT];
    static uint8_t part[COUNT], owners[KEYS];
    for (size_t row = 0; row < COUNT; row++) rows[row] = rand() % KEYS;
    const farside_keys keys = {(char *)rows, sizeof *rows, COUNT, sizeof *rows, 0};
#define CURSORS(arrays) (char *[]){(char *)arrays[0], (char *)arrays[1], (char *)arrays[2]}
    farside_classify(keys, PARTS, part, counts);
    farside_split(keys, part, CURSORS(pieces));
    for (int each = 0; each < PARTS; each++) number(pieces[each], counts[each], labels[each]);
    farside_number_all(part, COUNT, CURSORS(labels), CURSORS(numbers), owners);
    for (int each = 0; each < PARTS; each++) farside_relabel(labels[each], counts[each], numbers[each]);
    farside_join(part, COUNT, CURSORS(labels), sizeof *joined, (char *)joined);
    number(rows, COUNT, whole);
    return !memcmp(whole, joined, sizeof whole);
}

// The bins are too many for a job's room, and only three are used. Each must get its rows once, and in order.
static int are_bins_updated_in_order(void) {
    const ptrdiff_t bins = 1 << 25;
    ptrdiff_t row, numbers[3 * KEYS], due[3] = {0, 1, 2};
    for (row = 0; row < 3 * KEYS; row++) numbers[row] = row % 3 * (bins - 1) / 2;
    FARSIDE_FOR_ROWS_BY_BIN(row, 3 * KEYS, numbers, bins, due[row % 3] = due[row % 3] == row ? row + 3 : -1);
    return due[0] == 3 * KEYS && due[1] == 3 * KEYS + 1 && due[2] == 3 * KEYS + 2;
}

int main(void) {
    const double twins[] = {0.0, -0.0, NAN, -NAN};
    const farside_keys floats = {(char *)twins, sizeof *twins, 4, sizeof *twins, 1};
    if (farside_hash(floats, 0, 7) != farside_hash(floats, 1, 7) || farside_hash(floats, 2, 7) != farside_hash(floats, 3, 7)) return 1;
    rows = malloc(ROWS * sizeof *rows);
    if (!is_numbered_alike_by_parts() || !are_bins_updated_in_order() || !are_rows_dealt_whole()) return 2;
    printf("%d", outgrows(1, 10007));
    printf(" %d", outgrows(1, UINT32_MAX));
    printf(" %d", outgrows(4, UINT32_MAX));
    printf(" %d", outgrows_with_a_tail());
    printf(" %d\n", outgrows(1, 150001));
}
