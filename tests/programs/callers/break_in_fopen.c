// A program with the classic allocator, which grows by `sbrk`, counts the files that it can read.
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static char *next, *end;

void *malloc(size_t bytes) {
    bytes = (bytes + 31) & ~15ul;
    if (bytes > (size_t)(end - next)) {
        size_t more = (bytes + 4096) & ~4095ul;
        char *start = sbrk(more);
        if (start == (char *)-1) return 0;
        next = start, end = start + more;
    }
    char *block = next;
    next += bytes, *(size_t *)block = bytes - 16;
    return block + 16;
}
void free(void *block) {}
void *calloc(size_t count, size_t bytes) { return malloc(count * bytes); }
void *realloc(void *old, size_t bytes) {
    size_t old_bytes = old ? ((size_t *)old)[-2] : 0;
    void *block = malloc(bytes);
    return block && old ? memcpy(block, old, old_bytes < bytes ? old_bytes : bytes) : block;
}

int main(void) {
    int opened = 0, error = 0;
    if (!malloc(1)) return 2;
    for (int i = 0; i < 1000; i++) {
        FILE *file = fopen("/dev/null", "r");
        if (file) opened++, fclose(file); else error = errno;
        if (!malloc(i % 100)) return 2;
    }
    printf("%d opened: %s\n", opened, strerror(error));
}
