// Its allocator maps one large arena at the first call, as mimalloc does. It opens its input, reads 128 MiB, and syncs.
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>

__attribute__((weak)) int farside_sync(void);

static char *next;

void *malloc(size_t bytes) {
    if (!next) next = mmap(0, 160 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (next == MAP_FAILED) return 0;
    char *block = next;
    next += (bytes + 16) & ~15ul;
    return block;
}
void free(void *block) {}
void *calloc(size_t count, size_t bytes) { return malloc(count * bytes); }
void *realloc(void *old, size_t bytes) { return old ? memmove(malloc(bytes), old, bytes) : malloc(bytes); }

int main(void) {
    FILE *input = fopen("/dev/urandom", "r");
    for (int i = 0; i < 128; i++)
        if (!input || !fread(malloc(1 << 20), 1 << 20, 1, input)) return 2;
    return farside_sync() != 0;
}
