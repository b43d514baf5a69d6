// A child that allocates nothing syncs, forks, and is ended by SIGTERM. Then its own child forks.
#include <signal.h>
#include <sys/wait.h>
#include <unistd.h>

__attribute__((weak)) int farside_sync(void);

int main(void) {
  int ends[2], status;
  if (pipe(ends)) return 2;
  if (fork()) return close(ends[1]), read(ends[0], &status, sizeof status) != sizeof status || status;
  if (farside_sync()) return 2;
  pid_t parent = getpid();
  if (fork()) raise(SIGTERM);
  while (getppid() == parent) usleep(1000);
  if (!fork()) _exit(0);
  return wait(&status) < 0 || write(ends[1], &status, sizeof status) < 0;
}
