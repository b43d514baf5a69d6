// Prints whether a level of a recursion stays small. Its function takes a record, and comes back to itself through a library,
// which this file is with -DLIBRARY.
#include <stdio.h>
#include <stdlib.h>
#include <threads.h>

struct options {
    long picks, other[2];
};
long search(struct options, long depth), step(long depth, long picks);

#ifdef LIBRARY
long step(long depth, long picks) { return search((struct options){picks}, depth) + 1; }
#else
static long *table, words = 2000000;
static char *frames[10];

__attribute__((noinline)) long search(struct options options, long depth) {
    long sum = 0;
    for (long i = 0; i < options.picks; i++) sum += table[((i + depth) * 0x9e3779b97f4a7c15 >> 20) % words];
    frames[depth] = __builtin_frame_address(0);
    return depth ? sum ^ step(depth - 1, options.picks) / 3 : sum;
}

// Such a thread's stack is not enlarged.
static int run(void *picks) {
    long sum = step(9, atol(picks));
    return printf("%ld %d\n", sum, frames[1] - frames[0] <= 160), 0;
}

int main(int count, char **arguments) {
    table = malloc(words * sizeof *table);
    for (long i = 0; i < words; i++) table[i] = i;
    thrd_t thread;
    thrd_create(&thread, run, arguments[1]), thrd_join(thread, NULL);
}
#endif
