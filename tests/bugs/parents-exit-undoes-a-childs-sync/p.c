// A process fills 128 MiB and forks. The child syncs, and shows the cluster's state: with an argument, after its parent's exit.
#include <farside.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

enum { BYTES = 128 << 20 };
unsigned long *volatile words;

int main(int count, char **arguments) {
  int status, synced[2], parent = getpid();
  if (pipe(synced) || !(words = malloc(BYTES))) return 2;
  for (long i = 0; i < BYTES / 8; i++) words[i] = i * 0x9e3779b97f4a7c15;
  if (fork()) return close(synced[1]), count > 1 ? read(synced[0], &status, 1) != 1 : wait(&status) < 0 || status;
  if (farside_sync() || write(synced[1], "", 1) != 1) return 1;
  while (count > 1 && getppid() == parent) usleep(1000);
  sleep(2);
  return system("FARSIDE_CHILDREN=local farside status --json") != 0;
}
