/* Random updates of a table that does not fit in the budget, by sweeps: they are logged by range of the table, and replayed a range at a time.
 * The updates of one item keep their order, so sums round as they did.
 *
 *     farside_updates updates = {...};
 *     if (farside_log(&updates)) while (farside_replay(&updates)) APPLY(updates);
 */
#pragma once

#include <stddef.h>

#ifdef __cplusplus
extern "C" {
#endif

/* A stride is in bytes. */
typedef struct {
    char *start;
    ptrdiff_t stride;
} farside_column;

/* The `count` indices are in bounds, and count from the table's end if they are negative. Items and values have `item_bytes`. */
typedef struct {
    farside_column table, indices, values;
    ptrdiff_t length, count, item_bytes;
    void *log;
} farside_updates;

/* Logs the updates, if that pays and there is room. Returns whether it has. */
int farside_log(farside_updates *);

/* Sets the indices, the values and their count to the next block of the log. After the last, it frees the log and returns 0. */
int farside_replay(farside_updates *);

#ifdef __cplusplus
}
#endif
