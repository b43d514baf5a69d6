// At each line of input, a parent overwrites a part of its table, and its child and grandchild each discard a part of theirs.
// Then those two check every page. It does one round before the first line.
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PAGE = 4096, PAGES = 96 << 8, PART = 1500, READERS = 2 };

static long *table;

static long *word(long page) { return table + page * (PAGE / sizeof *table); }

// Each reader discards from its own place on, a part for each order.
static void read_on_order(int orders, int answers, long first) {
  char order;
  for (long end = first + PART; read(orders, &order, 1) == 1; end += PART) {
    long wrong = madvise(word(end - PART), PART * PAGE, MADV_DONTNEED) != 0;
    for (long page = 0; page < PAGES; page++) wrong += *word(page) != (page >= first && page < end ? 0 : page + 1);
    if (write(answers, &wrong, sizeof wrong) < 0) break;
  }
}

int main(void) {
  int orders[READERS][2], answers[2], status;
  table = mmap(NULL, (long)PAGES * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  for (long page = 0; page < PAGES; page++) *word(page) = page + 1;
  if (pipe(orders[0]) || pipe(orders[1]) || pipe(answers)) return 2;
  if (!fork()) {
    close(orders[0][1]), close(orders[1][1]);
    int reader = !fork();
    read_on_order(orders[reader][0], answers[1], reader * PAGES / 2);
    return !reader && (wait(&status) < 0 || status);
  }
  long round = 0;
  do {
    long wrong = 0, more;
    for (int reader = 0; reader < READERS; reader++) wrong += write(orders[reader][1], "", 1) != 1;
    for (long page = round++; page < PAGES; page += 7) *word(page) = -page;
    for (int reader = 0; reader < READERS; reader++) wrong += read(answers[0], &more, sizeof more) > 0 ? more : 1;
    dprintf(1, "%ld wrong\n", wrong);
  } while (getchar() != EOF);
  close(orders[0][1]), close(orders[1][1]);
  return wait(&status) < 0 || status;
}
