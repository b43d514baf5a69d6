// Holds memory in the ways that its input names, one on each line, with a size in MiB or a count. After each it prints the line again.
// Whatever it holds, it checks when its input ends. Forked children stay until then.
#include <linux/io_uring.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

enum { MIB = 1 << 20, PAGE = 4096 };

struct block {
  struct block *next;
  size_t bytes;
  char text[];
};

struct block *blocks;
static char global[200 * MIB];
// Children wait for the parent to close its end.
static int lifeline[2];

static char *add_block(size_t bytes) {
  struct block *block = malloc(sizeof *block + bytes);
  if (!block) exit(3);
  *block = (struct block){blocks, bytes};
  blocks = block;
  return memset(block->text, bytes % 251, bytes);
}

static void check(void) {
  for (struct block *block = blocks; block; block = block->next)
    for (size_t at = 0; at < block->bytes; at += PAGE)
      if (block->text[at] != (char)(block->bytes % 251)) exit(4);
}

static void pin(size_t bytes) {
  struct io_uring_params parameters = {0};
  struct iovec buffer = {add_block(bytes), bytes};
  long ring = syscall(SYS_io_uring_setup, 4, &parameters);
  if (syscall(SYS_io_uring_register, ring, IORING_REGISTER_BUFFERS, &buffer, 1)) puts("unavailable");
}

static size_t resident_bytes(void) {
  size_t pages;
  FILE *sizes = fopen("/proc/self/statm", "r");
  if (fscanf(sizes, "%*d %zu", &pages) != 1) exit(5);
  fclose(sizes);
  return pages * PAGE;
}

// The child makes a table of its own, or else checks all that it has inherited, again and again until it holds `read_bytes`.
static void fork_child(size_t own_bytes, size_t read_bytes) {
  int ready[2];
  char byte = 0;
  if (pipe(ready)) exit(5);
  if (!fork()) {
    close(lifeline[1]);
    if (own_bytes) add_block(own_bytes);
    else
      do check();
      while (resident_bytes() < read_bytes);
    printf("pid %d\n", getpid());
    _exit(write(ready[1], &byte, 1) != 1 || read(lifeline[0], &byte, 1));
  }
  close(ready[1]);
  if (read(ready[0], &byte, 1) != 1) exit(6);
}

// Each of the children reads 64 MiB of the newest block, again and again until a whole pass takes next to no faults.
// Like those of a pool, they may wait until all have been forked.
static void fork_rereaders(size_t count, int begin_together, size_t stride_bytes) {
  enum { BYTES = 64 * MIB, FEW_FAULTS = 8 };
  int ready[2], start[2];
  char byte = 0;
  if (pipe(ready) || pipe(start)) exit(5);
  for (size_t number = 0; number < count; number++) {
    if (fork()) continue;
    close(lifeline[1]);
    close(start[1]);
    if (begin_together && read(start[0], &byte, 1)) _exit(5);
    struct rusage before, after;
    do {
      getrusage(RUSAGE_SELF, &before);
      for (size_t at = 0; at < BYTES; at += PAGE)
        if (((volatile char *)blocks->text)[number * stride_bytes + at] != (char)(blocks->bytes % 251)) _exit(4);
      getrusage(RUSAGE_SELF, &after);
    } while (after.ru_minflt + after.ru_majflt - before.ru_minflt - before.ru_majflt > FEW_FAULTS);
    printf("pid %d\n", getpid());
    _exit(write(ready[1], &byte, 1) != 1 || close(ready[1]) || read(lifeline[0], &byte, 1));
  }
  close(start[1]);
  close(ready[1]);
  for (size_t number = 0; number < count; number++)
    if (read(ready[0], &byte, 1) != 1) exit(6);
}

// Each of the children writes its part of the newest block anew, and allocates a little now and then.
static void fork_writers(size_t count) {
  int ready[2];
  char byte = 0, *text = blocks->text, value = blocks->bytes % 251;
  size_t part_bytes = blocks->bytes / count;
  if (pipe(ready)) exit(5);
  for (size_t number = 0; number < count; number++) {
    if (fork()) continue;
    close(lifeline[1]);
    for (size_t at = 0; at + MIB <= part_bytes; at += MIB) {
      memset(text + number * part_bytes + at, value, MIB);
      add_block(100);
    }
    printf("pid %d\n", getpid());
    _exit(write(ready[1], &byte, 1) != 1 || read(lifeline[0], &byte, 1));
  }
  close(ready[1]);
  for (size_t number = 0; number < count; number++)
    if (read(ready[0], &byte, 1) != 1) exit(6);
}

int main(void) {
  char way[16];
  setvbuf(stdout, NULL, _IOLBF, 0);
  if (pipe(lifeline)) return 5;
  for (size_t mib; scanf("%15s %zu", way, &mib) == 2; printf("%s %zu\n", way, mib)) {
    if (!strcmp(way, "table")) add_block(mib * MIB);
    if (!strcmp(way, "pinned")) pin(mib * MIB);
    if (!strcmp(way, "global"))
      for (size_t at = 0; at < mib * MIB; at += PAGE) ((volatile char *)global)[at] = 1;
    if (!strcmp(way, "child")) fork_child(mib * MIB, 0);
    if (!strcmp(way, "reader")) fork_child(0, mib * MIB);
    if (!strcmp(way, "rereaders")) fork_rereaders(mib, 0, 0);
    if (!strcmp(way, "pool")) fork_rereaders(mib, 1, 0);
    if (!strcmp(way, "slices")) fork_rereaders(mib, 1, 70 * MIB);
    if (!strcmp(way, "writers")) fork_writers(mib);
    if (!strcmp(way, "check")) check();
    for (size_t made = 0, count = 0; !strcmp(way, "blocks") && made < mib * MIB; count++) {
      size_t bytes = 100 + count / 4096 * 37 % 900;
      add_block(bytes);
      made += bytes;
    }
  }
  check();
  close(lifeline[1]);
  for (int status; wait(&status) > 0;)
    if (status) return 7;
}
