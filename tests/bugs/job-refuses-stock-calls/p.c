// Names the calls that fail.
#define _GNU_SOURCE
#include <errno.h>
#include <sched.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#define MSEAL 462
#define TRY(call) ((call) < 0 ? puts(#call), fflush(stdout) : 0)

static long bare(long number, const void *first, const void *second) {
    __asm__ volatile("syscall" : "+a"(number) : "D"(first), "S"(second), "d"(0L) : "rcx", "r11", "memory");
    return number;
}

static long getpid_of_i386(void) {
    long number = 20;
    __asm__ volatile("int $0x80" : "+a"(number) : : "r8", "r9", "r10", "r11");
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
    TRY(getpid_of_i386());
    TRY(unshare(CLONE_FILES));
    TRY(syscall(MSEAL, heap, bytes, 0) && errno != ENOSYS ? -1 : 0);
    TRY(bare(SYS_execve, "/bin/true", (char *[]){"true", NULL}));
}
