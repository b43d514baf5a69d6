// A profiler follows a stale pointer into a forked child, to the first far page.
#define _GNU_SOURCE
#include <stdlib.h>
#include <string.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

int main(void) {
  char *volatile table = memset(malloc(96 << 20), 1, 96 << 20), byte;
  int up[2], down[2], status, child = pipe(up) || pipe(down) ? -1 : fork();
  if (!child) return write(up[1], "", 1) != 1 || read(down[0], &byte, 1) != 1 || table[5] != 1;
  if (read(up[0], &byte, 1) != 1) return 2;
  process_vm_readv(child, &(struct iovec){&byte, 1}, 1, &(struct iovec){(void *)(1L << 46), 1}, 1, 0);
  return write(down[1], "", 1) != 1 || wait(&status) < 0 || status;
}
