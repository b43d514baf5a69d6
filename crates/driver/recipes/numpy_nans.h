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
