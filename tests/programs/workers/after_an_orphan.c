// A step takes 100 MiB, forks and exits. Once it and its child have been waited for, this takes as much itself.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

enum { BYTES = 100 << 20 };
char *volatile block;

int main(int count, char **arguments) {
  if (count > 1) {
    memset(block = malloc(BYTES), 1, BYTES);
    return !fork() && (usleep(300000) || block[0] != 1);
  }
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  if (!fork()) _exit(execl(arguments[0], arguments[0], "step", NULL));
  for (int status; wait(&status) > 0;)
    if (status) return 2;
  puts((block = malloc(BYTES)) ? "granted" : "refused");
}
