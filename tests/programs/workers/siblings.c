// Forks generations of children, between which the parent changes a little of its table, or nothing. Then all read at once.
// Each must see the table as it was at its own fork, whatever its siblings read, write or discard.
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { MIB = 1 << 20, PAGE = 4096, PAGES = 128 * MIB / PAGE, STRETCH = 4 * MIB / PAGE, GENERATIONS = 5, SIBLINGS = 3 };

static char *table;
static char expected[PAGES];

static void store(size_t first, size_t count, char value) {
  for (size_t page = first; page < first + count; page++) table[page * PAGE] = expected[page] = value;
}

static void discard(size_t first, size_t count) {
  if (madvise(table + first * PAGE, count * PAGE, MADV_DONTNEED)) exit(2);
  for (size_t page = first; page < first + count; page++) expected[page] = 0;
}

static void check(void) {
  for (size_t page = 0; page < PAGES; page++)
    if (table[page * PAGE] != expected[page]) _exit(3);
}

int main(void) {
  int start[2];
  char byte;
  table = mmap(NULL, (size_t)PAGES * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (table == MAP_FAILED || pipe(start)) return 2;
  store(0, PAGES, 1);
  for (int generation = 0; generation < GENERATIONS; generation++) {
    if (generation == 1) store(0, STRETCH, 2);
    if (generation == 2) discard(STRETCH, STRETCH);
    if (generation == 3) store(STRETCH, 1, 3);
    // This evicts the change, and leaves the same lines mapped each time.
    check();
    for (int sibling = 0; sibling < SIBLINGS; sibling++) {
      if (fork()) continue;
      close(start[1]);
      if (read(start[0], &byte, 1)) _exit(2);
      if (sibling == 0) store(0, STRETCH / 2, 4);
      if (sibling == 1) discard(STRETCH / 4, 2 * STRETCH);
      check();
      _exit(0);
    }
  }
  close(start[1]);
  for (int status; wait(&status) > 0;)
    if (status) return 3;
  check();
  puts("right");
}
