// Allocates a little, and then until it is refused. After each it says so, and waits for a line.
#include <stdio.h>
#include <stdlib.h>

static void report(const char *state) {
    puts(state);
    fflush(stdout);
    getchar();
}

int main(void) {
    report(malloc(8 << 20) ? "begun" : "refused");
    while (malloc(8 << 20)) continue;
    report("full");
}
