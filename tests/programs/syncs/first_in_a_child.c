// A parent has most of its budget dirty, and waits for its child. That syncs at each line of its input, and so takes a share of the budget.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

enum { BYTES = 32 << 20 };

int main(void) {
  int (*sync)(void) = dlsym(RTLD_DEFAULT, "farside_sync");
  char *volatile heap = malloc(BYTES), line[8];
  int filled[2], status;
  if (pipe(filled)) return 2;
  if (fork()) {
    memset(heap, 1, BYTES);
    return write(filled[1], "", 1) != 1 || wait(&status) < 0 || status || memchr(heap, 0, BYTES);
  }
  if (read(filled[0], line, 1) != 1) return 2;
  dprintf(1, "ready\n");
  while (fgets(line, sizeof line, stdin)) dprintf(1, "%s\n", sync() ? strerrorname_np(errno) : "saved");
}
