// Raises its own limit on the stack, as deep searches of graphs commonly do, and then recurses.   deep DEPTH PICKS LIMIT_MIB
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
static long *table, words = 2000000, picks;

__attribute__((noinline)) long search(long depth) {
    long sum = 0;
    for (long i = 0; i < picks; i++) sum += table[((i + depth) * 0x9e3779b97f4a7c15 >> 20) % words];
    return depth ? sum ^ search(depth - 1) / 3 : 1;
}

int main(int count, char **arguments) {
    struct rlimit limit;
    getrlimit(RLIMIT_STACK, &limit);
    limit.rlim_cur = atol(arguments[3]) << 20;
    if (setrlimit(RLIMIT_STACK, &limit)) return 2;
    picks = atol(arguments[2]), table = malloc(words * sizeof *table);
    for (long i = 0; i < words; i++) table[i] = i;
    printf("%ld\n", search(atol(arguments[1])));
}
