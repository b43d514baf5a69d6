// A heap that follows the program's data, as in a Lisp image. The argument is the function that moves the break there.
#include "positions.h"
#include <sys/personality.h>

extern char end[];

int main(int count, char **arguments) {
    if (!(personality(0xffffffff) & ADDR_NO_RANDOMIZE)) {
        // A container may forbid it, and the break is then nowhere in particular.
        if (personality(ADDR_NO_RANDOMIZE) < 0) return puts("done"), 0;
        CHECK(!execv(arguments[0], arguments));
    }
    become("worker");
    crowd();
    char *top = end + 16 * MIB;
    if (!strcmp(arguments[1], "brk")) {
        CHECK(!brk(top));
    } else {
        char *now = sbrk(0);
        CHECK(now < top && sbrk(top - now) == now);
    }
    become("child");
    CHECK(sbrk(PAGE) == top);
    *(volatile char *)(top - 1) = *(volatile char *)top = 1;
    puts("done");
}
