// Spawns 300 children, and limits the addresses of each a little later than the last's. Fails if one does.
#define _GNU_SOURCE
#include <spawn.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

int main(void) {
  for (int round = 0; round < 300; round++) {
    int child, status;
    if (posix_spawnp(&child, "true", NULL, NULL, (char *[]){"true", NULL}, environ)) return 2;
    usleep(round * 50);
    prlimit(child, RLIMIT_AS, &(struct rlimit){4L << 30, 4L << 30}, NULL);
    if (wait(&status) < 0 || status) return 1;
  }
}
