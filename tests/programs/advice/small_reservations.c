// Gets 128 MiB as V8 does, in pages of 256 KiB that it first reserves and then opens.
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>

enum { BYTES = 256 << 10, OPEN = PROT_READ | PROT_WRITE };

int main(void) {
    int count = 0;
    for (; count < 512; count++) {
        char *page = mmap(0, BYTES, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        if (page == MAP_FAILED || mprotect(page, BYTES, OPEN)) break;
        memset(page, 1, BYTES);
    }
    printf("%d\n", count / 4);
}
