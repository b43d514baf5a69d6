// Fills a library's table with bytes that do not pack, and syncs.
#include <stdint.h>

__attribute__((weak)) int farside_sync(void);

extern void *table;

int main(void) {
    if (!table) return 2;
    for (uint64_t i = 0, x = 1; i < 16 << 20; i++) ((uint64_t *)table)[i] = x = x * 6364136223846793005 + 1;
    return farside_sync() != 0;
}
