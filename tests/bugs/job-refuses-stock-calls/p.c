// Names the calls that fail.
#define _GNU_SOURCE
#include <stdio.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#define TRY(call) ((call) < 0 ? puts(#call), fflush(stdout) : 0)

static long bare(long number, const void *first, const void *second) {
    __asm__ volatile("syscall" : "+a"(number) : "D"(first), "S"(second), "d"(0L) : "rcx", "r11", "memory");
    return number;
}

int main(void) {
    static long list[3];
    long parent = getpid(), bytes = 16 << 20;
    char *heap = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    TRY(bare(SYS_fork, 0, 0));
    if (getpid() != parent) _exit(0);
    TRY(madvise(heap, bytes, MADV_WIPEONFORK));
    TRY(syscall(SYS_set_robust_list, list, sizeof list));
    TRY(bare(SYS_execve, "/bin/true", (char *[]){"true", NULL}));
}
