// Patches the C library's own `mmap`, `munmap` and `brk`, as UCX does, and then allocates. So its hooks run under the lock of glibc's heap.
// With `logging` they keep a log on the heap, which the profiler samples.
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

enum { ROWS = 1 << 17, LOG_LENGTH = 1 << 16, TABLES = 50 };

static long *events;
static size_t event_count;
static void **current_break;

static long logged(long result) {
    for (int word = 0; events && word < 1000; word++) events[event_count++ * 4099 % LOG_LENGTH] += result;
    return result;
}

static long on_mmap(void *address, size_t bytes, int protection, int flags, int descriptor, off_t offset) {
    return logged(syscall(SYS_mmap, address, bytes, protection, flags, descriptor, offset));
}

static long on_munmap(void *address, size_t bytes) { return logged(syscall(SYS_munmap, address, bytes)); }

static int on_brk(void *end) {
    *current_break = (void *)logged(syscall(SYS_brk, end));
    return *current_break < end ? -1 : 0;
}

static void patch(char *function, void *hook) {
    char jump[] = "\x48\xb8........\xff\xe0";
    memcpy(jump + 2, &hook, sizeof hook);
    if (mprotect((void *)((uintptr_t)function & -4096), 8192, PROT_READ | PROT_WRITE | PROT_EXEC)) exit(2);
    memcpy(function, jump, 12);
}

static void *idle(void *unused) {
    for (;;) pause();
}

int main(int count, char **arguments) {
    // glibc locks its heap only beside other threads.
    pthread_t thread;
    pthread_create(&thread, NULL, idle, NULL);
    if (strcmp(arguments[1], "logging") == 0) events = calloc(LOG_LENGTH, sizeof *events);
    void *library = dlopen("libc.so.6", RTLD_NOW);
    current_break = dlsym(library, "__curbrk");
    patch(dlsym(library, "mmap"), on_mmap);
    patch(dlsym(library, "munmap"), on_munmap);
    patch(dlsym(library, "brk"), on_brk);

    long sum = 0, *tables[TABLES];
    // The first round's tables are mapped. To free them raises glibc's threshold, so the second round's move the break.
    for (int round = 0; round < 2; round++) {
        for (int table = 0; table < TABLES; table++) {
            long *rows = tables[table] = malloc(ROWS * sizeof *rows);
            for (size_t row = 0; row < ROWS; row++) rows[row] = row * 2654435761u % ROWS;
            for (size_t row = 0; row < ROWS; row++) sum += rows[rows[row]];
        }
        for (int table = 0; table < TABLES; table++) free(tables[table]);
    }
    printf("%ld\n", sum);
}
