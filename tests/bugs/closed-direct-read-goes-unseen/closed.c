// Forbids `mbind`, feigns a kernel without huge pages, has a child make descriptor 9 direct, lets the kernel take a reference to a page, and closes 9. Exits with 3 if the page leaves.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stddef.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { BYTES = 128 << 20, COLLAPSE = 25 };
char *heap;

int main(void) {
    struct sock_filter code[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_mbind, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_madvise, 0, 3),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, args[2])),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, COLLAPSE, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EINVAL),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    int ends[2];
    if (syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC, &(struct sock_fprog){8, code}) || pipe(ends)) return 1;
    if (prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0)) return 1;
    if (!fork()) _exit(fcntl(9, F_SETFL, O_DIRECT));
    wait(NULL);
    *(heap = malloc(BYTES)) = 1;
    if (vmsplice(ends[1], &(struct iovec){heap, 1}, 1, 0) != 1 || close(9)) return 1;
    memset(heap + 1, 2, BYTES - 1);
    *(volatile char *)heap = 3;
    char seen;
    return read(ends[0], &seen, 1) == 1 && seen == 3 ? 0 : 3;
}
