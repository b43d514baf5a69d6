// `work` does not recurse, but calls through a pointer, so it might get a plain copy. Prints its sum, and whether it saw its true caller.
#include <stdio.h>
#include <stdlib.h>
#include <threads.h>
static long *table, words = 2000000;
static char *caller;
static void nothing(void) {}
void (*volatile hook)(void) = nothing;

__attribute__((noinline)) long work(long picks) {
#ifdef ASSEMBLY
    long five;
    __asm__ volatile(ASSEMBLY : "=a"(five));
    picks += five;
#endif
#ifndef ASSEMBLY
    caller = __builtin_return_address(0);
#endif
    hook();
    long sum = 0;
    for (long i = 0; i < picks; i++) sum += table[(i * 0x9e3779b97f4a7c15 >> 20) % words];
    return sum;
}

extern char __start_callers[], __stop_callers[];
__attribute__((section("callers"), noinline)) int run(void *unused) {
    long sum = work(1000000);
    return printf("%ld %d\n", sum, caller >= __start_callers && caller < __stop_callers), 0;
}

int main(void) {
    table = malloc(words * sizeof *table);
    for (long i = 0; i < words; i++) table[i] = i;
    thrd_t thread;
    thrd_create(&thread, run, NULL), thrd_join(thread, NULL);
}
