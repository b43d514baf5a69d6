// pool IDLE_MIB WORKERS TABLE_MIB: the parent fills memory that nobody uses again. Each forked worker then probes a table of its
// own at random, and says so once nearly all of that is local. All go on until their input ends.
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PAGE = 4096, MIB = 1 << 20 };

static char *filled(size_t bytes) {
  return memset(mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 1, bytes);
}

static void work(size_t pages) {
  volatile char *table = filled(pages * PAGE);
  unsigned char is_local[pages];
  for (int has_said = 0; !poll(&(struct pollfd){0, POLLIN}, 1, 1);) {
    for (int probe = 0; probe < 2000; probe++) table[random() % pages * PAGE]++;
    size_t local = 0;
    mincore((void *)table, pages * PAGE, is_local);
    for (size_t page = 0; page < pages; page++) local += is_local[page] & 1;
    if (local > pages / 20 * 19 && !has_said++) dprintf(1, "fits\n");
  }
}

int main(int count, char **arguments) {
  filled(atol(arguments[1]) * MIB);
  for (int worker = 0; worker < atoi(arguments[2]); worker++)
    if (!fork()) return work(atol(arguments[3]) * MIB / PAGE), 0;
  for (int status; wait(&status) > 0;)
    if (status) return 1;
}
