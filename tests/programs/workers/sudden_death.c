// A step is killed in its fork, before the child is served. A tracer holds the child until then.
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>

static int step(void) {
  char *volatile heap = memset(malloc(128 << 20), 1, 128 << 20);
  if (ptrace(PTRACE_TRACEME, 0, NULL, NULL) || raise(SIGUSR1) || fork()) return 2;
  long sum = 0;
  for (int at = 0; at < 128 << 20; at += 4096) sum += heap[at];
  return printf("%ld\n", sum) < 0;
}

int main(int count, char **arguments) {
  if (count > 1) return step();
  pid_t parent = fork();
  if (!parent) return execl(arguments[0], arguments[0], "step", NULL);
  int status;
  long child;
  while (waitpid(parent, &status, 0) == parent && WIFSTOPPED(status) && status >> 16 != PTRACE_EVENT_FORK)
    ptrace(PTRACE_SETOPTIONS, parent, NULL, (long)PTRACE_O_TRACEFORK), ptrace(PTRACE_CONT, parent, NULL, NULL);
  if (ptrace(PTRACE_GETEVENTMSG, parent, NULL, &child) || kill(parent, SIGKILL)) return 2;
  waitpid(parent, NULL, 0), waitpid(child, NULL, __WALL);
  return ptrace(PTRACE_DETACH, child, NULL, NULL) != 0;
}
