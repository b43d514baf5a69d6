// usage: p CHOICE. A forked child allows itself only the calls for memory, and then makes one of them.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>
#define ALLOW(call) BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_##call, 0, 1), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)
int main(int count, char **words) {
  size_t n = 128 << 20; int status, choice = atoi(words[1]);
  char *volatile heap = mmap(0, n, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  memset(heap, 7, n);
  if (!fork()) {
    struct sock_filter rules[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), ALLOW(madvise), ALLOW(munmap), ALLOW(mmap), ALLOW(brk), ALLOW(mprotect), ALLOW(rt_sigreturn), ALLOW(exit_group),
                                  BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS)};
    struct sock_fprog filter = {sizeof rules / sizeof *rules, rules};
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter)) _exit(2);
    if (*heap != 7) _exit(1);
    if (choice == 1) munmap(heap, n);
    if (choice == 2) madvise(heap, n, MADV_SEQUENTIAL);
    if (choice == 4) mprotect(heap, n, PROT_READ);
    _exit(0);
  }
  wait(&status); printf("the child's status: %d\n", status); return status != 0;
}
