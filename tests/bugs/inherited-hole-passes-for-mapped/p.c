// A child asks whether a page is there that its parent has unmapped.
#include <stdio.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

int main(void) {
    char *start = mmap(0, 16 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    munmap(start, 4096);
    if (!fork()) printf("%d\n", msync(start, 4096, MS_ASYNC));
    wait(0);
}
