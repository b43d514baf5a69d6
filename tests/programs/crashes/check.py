"""Run by gdb: compares every row of `crashes.c`'s table that can be read with what the program last stored there."""

import array
import gdb

STRIDE, PAGE_ROWS = 1000003, 512
table, rows, overwritten = (int(gdb.parse_and_eval(name)) for name in ("table", "rows", "overwritten"))
expected = array.array("q", range(2, 4 * rows, 4))
for i in range(overwritten):
    expected[i * STRIDE % rows] += 1

right = wrong = absent = 0
for row in range(0, rows, PAGE_ROWS):
    try:
        found = bytes(gdb.selected_inferior().read_memory(table + 8 * row, 8 * PAGE_ROWS))
    except gdb.MemoryError:
        absent += 1
    else:
        is_right = found == expected[row : row + PAGE_ROWS].tobytes()
        right, wrong = right + is_right, wrong + (not is_right)
print(f"pages: {right} {wrong} {absent}")
