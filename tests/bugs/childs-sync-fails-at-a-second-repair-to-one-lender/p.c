// A forked child syncs at each line of its input. It has inherited a table that does not shrink on the network.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

enum { WORDS = (64 << 20) / 8 };

int main(void) {
  volatile uint64_t *table = malloc(WORDS * 8);
  uint64_t noise = 1;
  for (size_t word = 0; word < WORDS; word++) {
    noise = noise * 6364136223846793005 + 1442695040888963407;
    table[word] = noise;
  }
  int (*sync)(void) = dlsym(RTLD_DEFAULT, "farside_sync");
  int status;
  if (sync()) return 2;
  if (fork()) return wait(&status) < 0 || status;
  char line[8];
  while (fgets(line, sizeof line, stdin)) dprintf(1, "%s\n", sync() ? strerrorname_np(errno) : "saved");
}
