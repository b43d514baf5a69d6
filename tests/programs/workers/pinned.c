// A worker registers one inherited page with an io_uring, and writes over all of its inheritance. Once it is small again, the ring
// reads into that page.
#define _GNU_SOURCE
#include <linux/io_uring.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PAGE = 4096, BYTES = 160 << 20, OPEN = PROT_READ | PROT_WRITE };

static void need(int is_so, const char *what) {
  if (!is_so) perror(what), exit(3);
}

static void await_shrinking(void) {
  for (long kib = -1; kib < 0 || kib > 96 << 10; usleep(10000)) {
    FILE *status = fopen("/proc/self/status", "r");
    for (char line[100]; fgets(line, sizeof line, status);) sscanf(line, "RssAnon: %ld", &kib);
    fclose(status);
  }
}

int main(void) {
  char *table = memset(mmap(NULL, 2 * BYTES, OPEN, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 1, 2 * BYTES);
  int status, ends[2];
  if (fork()) return wait(&status), status != 0;
  void *volatile own = malloc(10 << 20);

  struct io_uring_params layout = {0};
  long ring = syscall(SYS_io_uring_setup, 1, &layout);
  if (ring < 0) return puts("unavailable"), 0;
  char *queues = mmap(NULL, PAGE, OPEN, MAP_SHARED, ring, IORING_OFF_SQ_RING), *page = table + BYTES / 2;
  struct io_uring_sqe *entry = mmap(NULL, PAGE, OPEN, MAP_SHARED, ring, IORING_OFF_SQES);
  need(!syscall(SYS_io_uring_register, ring, IORING_REGISTER_BUFFERS, &(struct iovec){page, PAGE}, 1), "register");
  memset(table, 2, BYTES);
  await_shrinking();

  need(!pipe(ends) && write(ends[1], "read", 5) == 5, "pipe");
  *entry = (struct io_uring_sqe){.opcode = IORING_OP_READ_FIXED, .fd = ends[0], .addr = (size_t)page, .len = 5};
  ++*(volatile unsigned *)(queues + layout.sq_off.tail);
  need(syscall(SYS_io_uring_enter, ring, 1, 1, IORING_ENTER_GETEVENTS, 0, 0) == 1, "io_uring_enter");
  puts(memcmp(page, "read", 5) ? "lost" : page);
}
