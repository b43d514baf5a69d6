// At a line of input, a process fills a table, forks and exits. Its child syncs meanwhile. Words and output are as in family.c.
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

__attribute__((weak)) int farside_sync(void);

enum { PAGE = 4096, BYTES = 256 << 20 };
uint64_t *volatile table;

int main(void) {
  if (getchar() == EOF || !(table = malloc(BYTES))) return 3;
  for (size_t word = 0; word < BYTES / 8; word++) table[word] = 0xfa751dUL << 40 | word * 8 / PAGE;
  if (fork()) return 0;
  int result = farside_sync();
  printf("%s %d\n", result ? "failed" : "saved", BYTES / PAGE);
  fflush(stdout);
  return getchar() != EOF;
}
