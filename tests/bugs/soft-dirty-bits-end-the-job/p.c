// Finds a written page as a collector does. Exits with 3 if its bit is missing, as it is on a kernel without them.
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <unistd.h>

enum { BYTES = 128 << 20, PAGE = 4096 };

int main(void) {
    volatile char *heap = malloc(BYTES);
    uint64_t entry;
    if (write(open("/proc/self/clear_refs", O_WRONLY), "4", 1) != 1) return 3;
    for (size_t at = 0; at < BYTES; at += PAGE) heap[at] = 1;
    if (pread(open("/proc/self/pagemap", O_RDONLY), &entry, sizeof entry, (uintptr_t)heap / PAGE * sizeof entry) < 0) return 3;
    return entry >> 55 & 1 ? 0 : 3;
}
