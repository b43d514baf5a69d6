// Every address of a loop depends on one page, which a fault has mapped while the rest of its line stays on the lenders.
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

enum { SALT_WORDS = 1 << 20, FIRST_SALT = 100 * 512, TABLE_WORDS = 12 << 20 };

__attribute__((noinline)) static uint64_t *filled(size_t words) {
    uint64_t *all = malloc(words * sizeof *all);
    for (size_t at = 0; at < words; at++) all[at] = at * 0x9e3779b97f4a7c15;
    return all;
}

int main(int count, char **arguments) {
    const size_t rows = atol(arguments[1]);
    const uint64_t *table = filled(TABLE_WORDS), *salts = filled(SALT_WORDS) + FIRST_SALT;
    uint64_t digest;
    // The pass cannot send this load through the shared cache.
    __asm__ volatile("mov (%1), %0" : "=r"(digest) : "r"(salts) : "memory");
    for (size_t row = 0; row < rows; row++) digest = digest * 3 + table[(salts[row % 256] * row >> 20) % TABLE_WORDS];
    printf("%lx\n", digest);
}
