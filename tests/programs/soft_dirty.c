// Finds written pages as a collector does, by the kernel's soft-dirty bits. Once tuned, its stores go straight to the lenders.
// Usage: soft_dirty MIB STORES [raw], with at least 1000 stores. Prints "unavailable" on a kernel without those bits.
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { PAGE = 4096, PAGE_WORDS = PAGE / 8, SOFT_DIRTY_BIT = 55 };

static size_t word_of(uint64_t store, size_t pages) { return (store * 0x9e3779b97f4a7c15 >> 32) % pages * PAGE_WORDS + store % PAGE_WORDS; }

__attribute__((noinline)) static void scatter(uint64_t *heap, size_t pages, size_t stores) {
    for (uint64_t store = 0; store < stores; store++) heap[word_of(store, pages)] = store;
}

static int is_soft_dirty(int page_map, const void *address) {
    uint64_t entry;
    if (pread(page_map, &entry, sizeof entry, (uintptr_t)address / PAGE * sizeof entry) != sizeof entry) abort();
    return entry >> SOFT_DIRTY_BIT & 1;
}

int main(int count, char **arguments) {
    size_t pages = (atol(arguments[1]) << 20) / PAGE, stores = atol(arguments[2]), missed = 0;
    uint64_t *heap = calloc(pages, PAGE);
    int page_map = open("/proc/self/pagemap", O_RDONLY);
    for (size_t page = 0; page < pages; page++) heap[page * PAGE_WORDS] = page;
    // After these rounds a tuned loop has its buffers, and needs to evict nothing more.
    for (int round = 0; round < 3; round++) scatter(heap, pages, stores);
    if (!is_soft_dirty(page_map, &missed)) return puts("unavailable"), 0;
    int clearing = open("/proc/self/clear_refs", O_WRONLY);
    if ((count > 3 ? syscall(SYS_write, clearing, "4", 1) : write(clearing, "4", 1)) != 1) abort();
    scatter(heap, pages, stores);
    for (uint64_t store = 0; store < 1000; store++) missed += !is_soft_dirty(page_map, heap + word_of(store, pages));
    printf("missed %zu\n", missed);
}
