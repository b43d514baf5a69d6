// A parent rewrites a table beside its child, in a cluster that has no room for both versions, and then frees its own.
// The child syncs at each line of its input, and answers as `family.c` does.
#define _GNU_SOURCE
#include <errno.h>
#include <dlfcn.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { BYTES = 80 << 20, PAGE = 4096 };

int main(void) {
  volatile uint64_t *table = mmap(NULL, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  for (size_t word = 0; word < BYTES / 8; word++) table[word] = 0xfa751dUL << 40 | word * 8 / PAGE;
  int rewritten[2], status;
  if (pipe(rewritten)) return 2;
  if (fork()) {
    for (size_t word = 0; word < BYTES / 8; word++) table[word] = 1;
    return munmap((void *)table, BYTES) || write(rewritten[1], "", 1) != 1 || wait(&status) < 0 || status;
  }
  int (*sync)(void) = dlsym(RTLD_DEFAULT, "farside_sync");
  char line[8];
  for (read(rewritten[0], line, 1); fgets(line, sizeof line, stdin);)
    dprintf(1, "%s %d\n", sync() ? strerrorname_np(errno) : "saved", BYTES / PAGE);
}
