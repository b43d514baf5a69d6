// Names an object from sbrk by its 32-bit offset from the end of the program's data, or with -DFROM_THE_BREAK from the first break.
#include <stdint.h>
#include <stdio.h>
#include <unistd.h>

extern char end[];

int main(void) {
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
