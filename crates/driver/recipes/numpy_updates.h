/* How the rebuilt loops update a table. */

#include "room.h"

/* Of two NaNs, an instruction yields its first operand, made quiet, and a compiler may swap the operands.
 * In the wheel's updates of a table, the table's item is the first. This gives that NaN whatever the order. */

#define FARSIDE_UPDATE(place, operator, value)                                                    \
    do {                                                                                          \
        union { __typeof__(place) number; unsigned narrow; unsigned long wide; } item = {place};  \
        __typeof__(place) result = item.number operator (value);                                  \
        if (result != result && item.number != item.number) {                                     \
            if (sizeof result == sizeof item.narrow) item.narrow |= 1u << (__FLT_MANT_DIG__ - 2); \
            else item.wide |= 1ul << (__DBL_MANT_DIG__ - 2);                                      \
            result = item.number;                                                                 \
        }                                                                                         \
        place = result;                                                                           \
    } while (0)

/* A second sweep costs half as much again, so it is worth a tight fit to do without. The pager needs a twelfth of the heap's memory, and
 * at least eight lines, for the numbers to pass through. See journal/driver-python-parts.md. */
static inline size_t farside_bins_in_a_sweep(size_t bins) {
    const size_t room = farside_room(), bytes = bins * sizeof(double), capacity = room / 3 * 4, least_passage = 16 << 20;
    if (farside_serves_all()) return bins / 3 + 1;
    if (room == 0 || bytes <= room) return bins;
    return bytes + (capacity / 12 > least_passage ? capacity / 12 : least_passage) <= capacity ? bins : room / sizeof(double);
}

/* Takes the place of `for (i = 0; i < len; i++)` in `bincount`. If the bins do not fit, it sweeps the numbers once for each stretch of
 * bins that does, so each bin still gets its weights in their order. That costs less than fetching bins until there are some 25 sweeps.
 * A test for each number would be mispredicted, so the rows are picked a batch at a time. */
#define FARSIDE_FOR_ROWS_BY_BIN(i, len, numbers, bins, update)                                                          \
    do {                                                                                                                \
        const size_t span = farside_bins_in_a_sweep(bins);                                                              \
        if ((size_t)(bins) <= span) for (i = 0; i < (len); i++) update;                                                 \
        else for (size_t low = 0; low < (size_t)(bins); low += span) {                                                  \
            for (ptrdiff_t next = 0, picked[256]; next < (len);) {                                                      \
                size_t count = 0;                                                                                       \
                for (; next < (len) && count < sizeof picked / sizeof *picked; next++) {                                \
                    picked[count] = next;                                                                               \
                    count += (size_t)(numbers)[next] - low < span;                                                      \
                }                                                                                                       \
                for (size_t at = 0; at < count; at++) {                                                                 \
                    i = picked[at];                                                                                     \
                    update;                                                                                             \
                }                                                                                                       \
            }                                                                                                           \
        }                                                                                                               \
    } while (0)
