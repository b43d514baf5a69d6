// Many threads scan their parts of the heap, until the end of its input.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { THREADS = 64, PART_BYTES = 16 << 20 };

static void *scan(void *part) {
    for (;;)
        for (int at = 0; at < PART_BYTES; at += 512) ((volatile char *)part)[at];
}

int main(void) {
    char *data = memset(malloc(THREADS * PART_BYTES), 1, THREADS * PART_BYTES);
    for (int i = 0; i < THREADS; i++) pthread_create(&(pthread_t){0}, NULL, scan, data + i * PART_BYTES);
    puts("scanning"), fflush(stdout), getchar();
}
