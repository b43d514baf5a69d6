// Its constructor ends in a jump to posix_memalign, which so returns to the dynamic linker.
#include <stdlib.h>

void *table;

__attribute__((constructor)) static void start(void) {
    (void)posix_memalign(&table, 64, 128 << 20);
}
