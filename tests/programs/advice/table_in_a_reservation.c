// Sweeps a table and gathers from it. With an argument, its middle is a file's, in lines that were never committed.
#define _GNU_SOURCE
#include "positions.h"

enum { BYTES = 96 * MIB, WORDS = BYTES / 8, RW = PROT_READ | PROT_WRITE };

int main(int count, char **arguments) {
    unsigned long *table = mmap(NULL, BYTES, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), sum = 0;
    int file = memfd_create("table", 0);
    CHECK(!ftruncate(file, 7 * MIB));
    if (count > 1) CHECK(mmap(table + WORDS / 2, 7 * MIB, RW, MAP_SHARED | MAP_FIXED, file, 0) != MAP_FAILED);
    CHECK(!mprotect(table, BYTES, RW));
    for (long i = 0; i < WORDS; i++) table[i] = i * i;
    for (long i = 0; i < WORDS; i++) sum += table[i] ^ i;
    for (unsigned long i = 0; i < 200000; i++) sum += table[(i * 0x9e3779b97f4a7c15 >> 32) % WORDS];
    printf("%lu\n", sum);
}
