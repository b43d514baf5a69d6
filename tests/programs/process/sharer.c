// Children discard far memory by a bare instruction, and say whether that was done, refused, or wrong.
//
//   sharer confine COMMAND...    runs it as a container would, without `kcmp` or the right to inspect all processes
//   sharer open | secret         the second lets nobody inspect it
#define _GNU_SOURCE
#include <errno.h>
#include <linux/capability.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <stddef.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { MIB = 1 << 20, BYTES = 96 * MIB };

static int confine(char **command) {
  struct sock_filter filter[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_kcmp, 0, 1),
      BPF_STMT(BPF_RET, SECCOMP_RET_ERRNO | EPERM),
      BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
  };
  // Each of these lets root look into `/proc`.
  prctl(PR_CAPBSET_DROP, CAP_SYS_PTRACE), prctl(PR_CAPBSET_DROP, CAP_SYS_ADMIN), prctl(PR_CAPBSET_DROP, CAP_PERFMON);
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, filter}) ||
         execvp(command[0], command);
}

static int discard(void *start) {
  long result = SYS_madvise;
  __asm__ volatile("syscall" : "+a"(result) : "D"(start), "S"((long)MIB), "d"((long)MADV_DONTNEED) : "rcx", "r11", "memory");
  char seen = *(volatile char *)start;
  return result == 0 && seen == 0 ? 0 : result == -EPERM && seen == 1 ? 1 : 2;
}

static void report(const char *name) {
  int status = -1;
  wait(&status);
  printf("%s: %s\n", name, status == 0 ? "done" : status == 1 << 8 ? "refused" : "wrong");
}

int main(int count, char **words) {
  static char stack[64 << 10] __attribute__((aligned(16)));
  if (strcmp(words[1], "confine") == 0) return confine(words + 2);
  char *data = memset(mmap(NULL, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 1, BYTES);
  prctl(PR_SET_DUMPABLE, strcmp(words[1], "open") == 0);
  if (!fork()) _exit(discard(data));
  report("fork");
  clone(discard, stack + sizeof stack, CLONE_VM | SIGCHLD, data + 4 * MIB);
  report("clone");
  if (!vfork()) _exit(discard(data + 8 * MIB));
  report("vfork");
  return *(volatile char *)data != 1;
}
