// A library whose function has a twin, for turmoil.cpp to load and unload. With -DHOST, a program on which to tune it.
#include <stdint.h>
#include <stdlib.h>

typedef uint64_t u64;
u64 plugin(void *unused, u64 key), drive(u64 (*step)(void *, u64));

#ifdef HOST
int main(void) { return !drive(plugin); }
#else
enum { CELLS = 12 << 20 };
static u64 *table;

u64 plugin(void *unused, u64 key) {
    for (int hop = 0; hop < 16; hop++) key += table[key * 0xd6e8feb86659fd93 % CELLS] & 1;
    return key;
}

u64 drive(u64 (*step)(void *, u64)) {
    u64 sum = 0;
    table = malloc(CELLS * sizeof *table);
    for (u64 i = 0; i < CELLS; i++) table[i] = i;
    for (u64 row = 0; row < 1 << 17; row++) sum += step(0, table[row * 0x9e3779b97f4a7c15 % CELLS]);
    return sum;
}
#endif
