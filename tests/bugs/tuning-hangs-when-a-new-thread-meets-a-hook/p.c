// Patches the C library's own `mmap`, as UCX does, if it has an argument. Then a new thread runs a loop.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { ROWS = 1 << 20 };

static long on_mmap(void *address, size_t bytes, int protection, int flags, int descriptor, off_t offset) {
    return syscall(SYS_mmap, address, bytes, protection, flags, descriptor, offset);
}

static void *work(void *unused) {
    long sum = 0, *rows = malloc(ROWS * sizeof *rows);
    for (size_t row = 0; row < ROWS; row++) rows[row] = row * 2654435761u % ROWS;
    for (size_t row = 0; row < ROWS; row++) sum += rows[rows[row]];
    return (void *)sum;
}

int main(int count, char **words) {
    char jump[] = "\x48\xb8........\xff\xe0", *function = dlsym(dlopen("libc.so.6", RTLD_NOW), "mmap");
    memcpy(jump + 2, &(void *){on_mmap}, sizeof(void *));
    if (mprotect((void *)((uintptr_t)function & -4096), 8192, PROT_READ | PROT_WRITE | PROT_EXEC)) return 2;
    if (count > 1) memcpy(function, jump, 12);
    pthread_t threads[8];
    void *sum;
    for (int at = 0; at < 8; at++) pthread_create(&threads[at], NULL, work, NULL);
    for (int at = 0; at < 8; at++) pthread_join(threads[at], &sum);
    printf("%ld\n", (long)sum);
}
