// registrations MIB BLOCK_BYTES [WAY]: keeps a cache of registered pages as an MPI library does, which a hook on `munmap` invalidates.
// Prints how many pages were still in that cache when `malloc` handed them out again, although they had been replaced by new ones.
// The way `thread` allocates in a second thread, and `trimming` asks glibc to trim its heap. With `allocating` the hook allocates too.
// The way `adjacent` is like `thread`, for heaps of 8 MiB: the thread's second heap then lies just behind its first.
#define _GNU_SOURCE
#include "positions.h"
#include <dlfcn.h>
#include <malloc.h>
#include <pthread.h>
#include <sys/syscall.h>

enum { MAX_BLOCKS = 8192 };
static char *blocks[MAX_BLOCKS];
// A whole page of each block, until the hook hears of it.
static char *volatile registered[MAX_BLOCKS];
static long count, block_bytes, hooks_bytes;

static long on_munmap(char *start, long bytes) {
    char *volatile note = hooks_bytes ? malloc(hooks_bytes) : NULL;
    free(note);
    for (long i = 0; i < count; i++)
        if (registered[i] + PAGE > start && registered[i] < start + bytes) registered[i] = NULL;
    return syscall(SYS_munmap, start, bytes);
}

static void hook(const char *name, void *target) {
    unsigned char *entry = dlsym(RTLD_DEFAULT, name), jump[13] = {0x49, 0xbb, [10] = 0x41, 0xff, 0xe3};
    memcpy(jump + 2, &target, 8);
    CHECK(!mprotect((void *)((long)entry & -PAGE), (long)entry % PAGE + sizeof jump, PROT_READ | PROT_WRITE | PROT_EXEC));
    memcpy(entry, jump, sizeof jump);
}

// The kernel takes the highest gap. So this puts the thread's first heap at a multiple of 64 MiB, and then opens a gap behind it.
static void steer_heaps(void) {
    char *plug = mmap(NULL, 256 * MIB, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    char *first = (char *)((long)plug + 128 * MIB & -64L * MIB);
    CHECK(plug != MAP_FAILED && !syscall(SYS_munmap, first - 2 * MIB, 18 * MIB));
    free(blocks[0] = malloc(block_bytes));
    CHECK(!syscall(SYS_munmap, first + 16 * MIB, 32 * MIB));
}

static void *count_stale_pages(void *is_steered) {
    if (is_steered) steer_heaps();
    long stale = 0;
    for (int round = 0; round < 3; round++) {
        for (long i = 0; i < count; i++) {
            char *block = blocks[i] = malloc(block_bytes);
            for (long other = 0; other < count; other++) {
                volatile char *page = registered[other];
                if (page >= block && page + PAGE <= block + block_bytes) stale += !page[PAGE / 2 + 100];
            }
        }
        for (long i = 0; i < count; i++) registered[i] = (char *)((long)memset(blocks[i], 7, block_bytes) + PAGE & -PAGE);
        for (long i = 0; i < count; i++) free(blocks[i]);
    }
    printf("%ld stale\n", stale);
    return NULL;
}

int main(int argument_count, char **arguments) {
    const char *way = arguments[3] ?: "";
    block_bytes = atol(arguments[2]), count = atol(arguments[1]) * MIB / block_bytes;
    CHECK(count <= MAX_BLOCKS);
    if (!strcmp(way, "allocating")) hooks_bytes = 40000;
    hook("munmap", on_munmap);
    if (!strcmp(way, "trimming")) free(blocks[0] = malloc(block_bytes)), CHECK(mallopt(M_TRIM_THRESHOLD, 128 << 10));
    char *is_steered = strstr(way, "adjacent");
    if (!is_steered && strcmp(way, "thread")) return count_stale_pages(NULL) != NULL;
    pthread_t thread;
    CHECK(!pthread_create(&thread, NULL, count_stale_pages, is_steered) && !pthread_join(thread, NULL));
}
