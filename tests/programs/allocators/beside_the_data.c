// Names an object from sbrk by its 32-bit offset from the end of the program's data, or with -DFROM_THE_BREAK from the first break.
#include <stdint.h>
#include <stdio.h>
#include <unistd.h>

extern char end[];

int main(void) {
#ifdef LAST_ARRAY
    // The loop's bound is the address of `end`, which the program does not use.
    static char last[64] __attribute__((aligned(64)));
    for (volatile char *byte = last; byte < last + sizeof last; byte++) *byte = 1;
#endif
#ifdef FROM_THE_BREAK
    uintptr_t base = (uintptr_t)sbrk(0);
#else
    uintptr_t base = (uintptr_t)end;
#endif
    long *object = sbrk(1 << 20);
    *object = 42;
    volatile uint32_t name = (uintptr_t)object - base;
    printf("%ld, %s\n", *(long *)(base + name), (uintptr_t)object >> 44 == 4 ? "far" : "local");
}
