// A worker writes over what it has inherited, under a filter of its own against `mbind`, so that no such line can be adopted. It discards all that
// after a line of input: first in a child of its own, and then itself.
#define _GNU_SOURCE
#include <errno.h>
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

enum { BYTES = 160 << 20, PAGE = 4096 };

static int waited(void) {
  int status;
  return wait(&status) < 0 || status;
}

static void discard(volatile char *table) {
  long wrong = madvise((void *)table, BYTES, MADV_DONTNEED);
  for (long at = 0; at < BYTES; at += PAGE) wrong += table[at] != 0;
  dprintf(1, "%ld wrong\n", wrong);
}

// With arguments it runs them as a command, under the filter.
int main(int count, char **arguments) {
  struct sock_filter filter[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_mbind, 0, 1),
      BPF_STMT(BPF_RET, SECCOMP_RET_ERRNO | EPERM),
      BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
  };
  if (count > 1)
    return prctl(PR_SET_NO_NEW_PRIVS, 1L, 0L, 0L, 0L) || prctl(PR_SET_SECCOMP, 2L, &(struct sock_fprog){4, filter}) || execvp(arguments[1], arguments + 1);
  char *table = memset(mmap(NULL, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 1, BYTES);
  if (fork()) return waited();
  void *volatile own = malloc(10 << 20);
  if (prctl(PR_SET_SECCOMP, 2L, &(struct sock_fprog){4, filter})) return 2;
  memset(table, 2, BYTES);
  dprintf(1, "written\n");
  getchar();
  if (!fork()) return discard(table), 0;
  return waited() || (discard(table), 0);
}
