// Fills a mapping, if it is granted, and prints the peak resident size in MiB.
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>

enum { BYTES = 256 << 20 };

int main(void) {
    void *start = mmap((void *)(1L << 36), BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0);
    if (start != MAP_FAILED) memset(start, 1, BYTES);
    struct rusage usage;
    getrusage(RUSAGE_SELF, &usage);
    printf("%ld\n", usage.ru_maxrss >> 10);
}
