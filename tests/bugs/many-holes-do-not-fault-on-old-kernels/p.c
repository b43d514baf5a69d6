// p HOLES: unmaps every other page of a mapping, and counts those that the kernel can still read.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { PAGE = 4096, BYTES = 32 << 20 };

int main(int count, char **words) {
    int holes = atoi(words[1]), readable = 0, ends[2];
    char *start = memset(mmap(NULL, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 1, BYTES);
    if (pipe(ends)) return 1;
    for (int hole = 0; hole < holes; hole++) munmap(start + (2 * hole + 1) * PAGE, PAGE);
    for (int hole = 0; hole < holes; hole++) readable += write(ends[1], start + (2 * hole + 1) * PAGE, 1) == 1;
    printf("%d\n", readable);
}
