// The kernel makes huge pages of a newborn child's table while the guardian is stopped, as khugepaged might at any time.
// The child counts the pages that it finds changed.
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include "../slow_exit.h"

enum { PAGE = 4096, LINE = 2 << 20, BYTES = 120 << 20, COLLAPSE = 25 };

static int is_waiting_for_an_answer(int process) {
  char path[64];
  int call = -1;
  FILE *file = (sprintf(path, "/proc/%d/syscall", process), fopen(path, "r"));
  if (!file) return 1;
  int is_hidden = fscanf(file, "%d", &call) == EOF;
  return fclose(file), is_hidden || call == SYS_recvmsg;
}

int main(void) {
  volatile char *table = memset(aligned_alloc(LINE, BYTES), 1, BYTES);
  for (int step = 0; step < 2000; step++) table[random() % (BYTES / PAGE) * PAGE + 1]++;
  int stopped = guardian(), status;
  if (!stopped || kill(stopped, SIGSTOP)) return 2;
  int child = fork();
  if (!child) {
    long wrong = 0;
    for (long at = 0; at < BYTES; at += PAGE) wrong += table[at] != 1;
    return printf("%ld wrong\n", wrong) < 0;
  }
  for (; !is_waiting_for_an_answer(child); usleep(1000))
    if (waitpid(child, &status, WNOHANG)) return kill(stopped, SIGCONT), 3;
  for (long at = 0, handle = syscall(SYS_pidfd_open, child, 0); at < BYTES; at += LINE)
    syscall(SYS_process_madvise, handle, &(struct iovec){(char *)table + at, LINE}, 1, COLLAPSE, 0);
  kill(stopped, SIGCONT);
  return wait(&status) < 0 || status;
}
