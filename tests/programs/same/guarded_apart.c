// The guard is a function of its own, as in PostgreSQL, and the recursion goes through a pointer. It prints the depth that it reaches.
#include <stdio.h>
#include <stdlib.h>
static char *base;
long rows = 2000000, *next, *value;
__attribute__((noinline)) int is_too_deep(void) {
    char top;
    long depth = base - &top;
    return (depth < 0 ? -depth : depth) > 2 << 20;
}
long walk(long row, long depth), (*volatile go_on)(long, long) = walk;
long walk(long row, long depth) {
    if (is_too_deep()) return printf("%ld\n", depth);
    long sum = 0;
    for (long k = 0; k < 8; k++) sum += value[next[(row * 8 + k) % rows]];
    return sum ^ (go_on(next[row], depth + 1) / 3 + sum / (row + 1));
}
int main(void) {
    base = __builtin_frame_address(0), next = malloc(rows * 8), value = malloc(rows * 8);
    for (long row = 0; row < rows; row++) next[row] = (row * 0x9e3779b1 + 7) % rows, value[row] = row;
    for (int row = 0; row < 3; row++) walk(row, 0);
}
