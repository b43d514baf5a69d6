// Fills the given MiB, and checks them when its input ends.
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

int main(int, char **arguments) {
    size_t words = (size_t)atoi(arguments[1]) << 17;
    uint64_t *table = malloc(words * 8);
    if (!table) return 2;
    for (size_t i = 0; i < words; i++) table[i] = i * 0x9e3779b97f4a7c15;
    puts("filled"), fflush(stdout);
    getchar();
    for (size_t i = 0; i < words; i++)
        if (table[i] != i * 0x9e3779b97f4a7c15) return 3;
}
