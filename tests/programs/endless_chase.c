// Reads 256 MiB at random until it is ended. Each address depends on the last byte, so nothing can prefetch.
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

int main(void) {
    volatile unsigned char *bytes = memset(malloc(1 << 28), 1, 1 << 28);
    for (uint64_t state = 1;;) state = state * 6364136223846793005 + bytes[state >> 36];
}
