// usage: few_threads SPARE
// Lets its user start only SPARE more tasks. Then four forked workers and four new programs each fill a table, all at once.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

static int work(void) {
  char *volatile table = memset(malloc(16 << 20), 7, 16 << 20);
  return table[5000] != 7;
}

int main(int count, char **arguments) {
  if (count == 1) return work();
  struct rlimit limit;
  getrlimit(RLIMIT_NPROC, &limit);
  int right = 0, status, go[2];
  for (limit.rlim_cur = 1; setrlimit(RLIMIT_NPROC, &limit), (status = fork()) < 0;) limit.rlim_cur++;
  if (!status) _exit(0);
  wait(NULL), limit.rlim_cur += atoi(arguments[1]);
  if (setrlimit(RLIMIT_NPROC, &limit) || pipe(go)) return 3;
  for (int child = 0; child < 8; child++)
    if (!fork()) exit(close(go[1]) || read(go[0], &status, 1) || (child % 2 ? work() : execl(arguments[0], "step", NULL)));
  for (close(go[1]); wait(&status) > 0;) right += !status;
  printf("%d right\n", right);
}
