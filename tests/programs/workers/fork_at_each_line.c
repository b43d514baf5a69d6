// Fills a table. At each line of its input it forks a child, which checks that table while the parent changes it.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

enum { BYTES = 96 << 20 };

int main(void) {
  char *volatile table = memset(malloc(BYTES), 1, BYTES), line[8];
  dprintf(1, "0 wrong\n");
  for (char value = 1; fgets(line, sizeof line, stdin); value++) {
    if (!fork()) {
      size_t wrong = 0;
      for (size_t at = 0; at < BYTES; at += 512) wrong += table[at] != value;
      _exit(wrong > 0);
    }
    int status;
    memset(table, value + 1, BYTES);
    wait(&status);
    dprintf(1, "%d wrong\n", status);
  }
}
