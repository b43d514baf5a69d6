// Rereads a table until that takes no faults, beside a child that has read 16 MiB of evicted memory and now sleeps.
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

enum { MIB = 1 << 20, PAGE = 4096, HOT_MIB = 150, QUIET_PASSES = 20, MOST_PASSES = 200 };

static char *filled(size_t mib) {
  char *volatile block = malloc(mib * MIB);
  if (!block) exit(2);
  return memset(block, 1, mib * MIB);
}

// Returns how many faults it took.
static long sweep(volatile char *block, size_t mib) {
  struct rusage before, after;
  getrusage(RUSAGE_THREAD, &before);
  for (size_t at = 0; at < mib * MIB; at += PAGE)
    if (block[at] != 1) _exit(3);
  getrusage(RUSAGE_THREAD, &after);
  return after.ru_minflt + after.ru_majflt - before.ru_minflt - before.ru_majflt;
}

int main(void) {
  int hold[2], ready[2], status, quiet = 0;
  char byte = 0, *cold = filled(32), *volatile scratch = filled(400);
  free(scratch);
  if (pipe(hold) || pipe(ready)) return 2;
  // An earlier fork, as of another pool.
  if (!fork()) _exit(0);
  wait(&status);
  char *hot = filled(HOT_MIB);
  if (!fork()) {
    close(hold[1]);
    sweep(cold, 16);
    _exit(write(ready[1], &byte, 1) != 1 || read(hold[0], &byte, 1));
  }
  if (read(ready[0], &byte, 1) != 1) return 2;
  sleep(1);
  for (int pass = 0; pass < MOST_PASSES && quiet < QUIET_PASSES; pass++, usleep(20000))
    quiet = sweep(hot, HOT_MIB) ? 0 : quiet + 1;
  puts(quiet == QUIET_PASSES ? "it fits" : "it pages");
  close(hold[1]);
  return wait(&status) < 0 || status;
}
