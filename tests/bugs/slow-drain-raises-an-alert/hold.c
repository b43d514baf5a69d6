// Fills 128 MiB that do not pack, and keeps them.
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(void) {
    enum { WORDS = 16 << 20 };
    volatile unsigned long *table = malloc(WORDS * 8);
    for (unsigned long i = 0; i < WORDS; i++) table[i] = i * 0x9e3779b97f4a7c15;
    puts("filled"), fflush(stdout);
    pause();
}
