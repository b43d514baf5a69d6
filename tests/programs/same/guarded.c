// A recursion that guards its stack as PostgreSQL, R and PHP do: by its depth in bytes, against the limit.
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
static char *base;
static long limit;
long rows = 2000000, *next, *value;
long walk(long row, long depth) {
    if (base - (char *)__builtin_frame_address(0) > limit) { puts("stack depth limit exceeded"); exit(0); }
    long sum = 0;
    for (long k = 0; k < 8; k++) sum += value[next[(row * 8 + k) % rows]];
    if (depth) sum ^= walk(next[row], depth - 1) / 3 + sum / (row + 1);
    return sum;
}
int main(int count, char **arguments) {
    struct rlimit stack;
    getrlimit(RLIMIT_STACK, &stack);
    limit = stack.rlim_cur / 4 * 3, base = __builtin_frame_address(0);
    next = malloc(rows * 8), value = malloc(rows * 8);
    for (long row = 0; row < rows; row++) next[row] = (row * 0x9e3779b1 + 7) % rows, value[row] = row;
    long sum = 0;
    for (int row = 0; row < 300; row++) sum += walk(row, 500);
    printf("%ld\n", sum + walk(0, atol(arguments[1])));
}
