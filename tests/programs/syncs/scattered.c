// A forked child writes one page in sixteen of its parent's table, and syncs.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

__attribute__((weak)) int farside_sync(void);

enum { STRIDE = 64 << 10, BYTES = 96 << 20 };
char *volatile table;

int main(void) {
  int status;
  if (!(table = malloc(BYTES))) return 3;
  memset(table, 1, BYTES);
  if (fork()) return wait(&status) < 0 || status;
  for (size_t at = 0; at < BYTES; at += STRIDE) table[at] = 2;
  puts(farside_sync() ? "failed" : "saved");
}
