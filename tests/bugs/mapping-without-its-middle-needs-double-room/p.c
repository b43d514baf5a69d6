// Grows the first 400 MiB of a mapping. With an argument, a page of it is left beyond a hole.
#define _GNU_SOURCE
#include <sys/mman.h>

enum { MIB = 1 << 20 };

int main(int count, char **arguments) {
    char *start = mmap(0, 404 * MIB, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (start == MAP_FAILED || munmap(start + 400 * MIB, 4 * MIB - (count > 1) * 4096)) return 2;
    return mremap(start, 400 * MIB, 420 * MIB, MREMAP_MAYMOVE) == MAP_FAILED;
}
