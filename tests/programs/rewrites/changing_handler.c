// A loop sweeps one far array and gathers from another. Half way it faults, and the handler changes both, and returns.
//
//   changing_handler MEBIBYTES [early|late]
//
// With `late`, another thread sets the handler while the loop runs.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

enum { PICKS = 60000, PAGE = 4096, CHANGED = 2000 };
static const long HALF_WAY = PICKS / 2 / PAGE * PAGE, KEY_STRIDE = 64;

static long *keys, *table, words;
static char *input;
static volatile long progress, is_set;

static void change(int unused) {
    for (long i = HALF_WAY + 1; i <= HALF_WAY + CHANGED; i++) {
        if (i % 2) keys[i * KEY_STRIDE] = i;
        else table[keys[i * KEY_STRIDE]] += 1000;
    }
    mprotect(input + HALF_WAY, PAGE, PROT_READ);
}

static void *set_late(void *unused) {
    while (progress < HALF_WAY - 1) {}
    signal(SIGSEGV, change);
    return is_set = 1, NULL;
}

__attribute__((noinline)) static long sum(void) {
    long total = 0;
    for (long i = 0; i < PICKS; i++) {
        total += table[keys[i * KEY_STRIDE]] + input[i];
        if (i == HALF_WAY - 1)
            for (progress = i; !is_set;) {}
    }
    return total;
}

int main(int count, char **arguments) {
    words = atol(arguments[1]) << 17;
    keys = malloc(PICKS * KEY_STRIDE * sizeof *keys), table = malloc(words * sizeof *table);
    input = mmap(NULL, PICKS, PROT_READ, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    for (long i = 0; i < PICKS * KEY_STRIDE; i++) keys[i] = (i * 0x9e3779b97f4a7c15 >> 20) % words;
    for (long i = 0; i < words; i++) table[i] = i;

    pthread_t setter;
    if (count > 2) mprotect(input + HALF_WAY, PAGE, PROT_NONE);
    if (count > 2 && !strcmp(arguments[2], "early")) signal(SIGSEGV, change);
    if (count > 2 && !strcmp(arguments[2], "late")) pthread_create(&setter, NULL, set_late, NULL);
    else is_set = 1;
    printf("%ld\n", sum());
}
