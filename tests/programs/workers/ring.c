// A forked child has an io_uring before it has a heap. Then it discards one buffer by that ring, and sends another without a copy.
// The argument says how the ring is made: `wrapper` or `bare` in the child, or `inherited`.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <linux/io_uring.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { SENT = 256 << 10, DISCARDED = 16 << 20, HEAP = 160 << 20 };

static long ring;
static struct io_uring_params layout;
static char *queues;
static struct io_uring_sqe *entry;

static void need(int is_so, const char *what) {
  if (!is_so) perror(what), exit(3);
}

static void make_ring(int is_bare) {
  if (is_bare) __asm__ volatile("syscall" : "=a"(ring) : "a"(SYS_io_uring_setup), "D"(1), "S"(&layout) : "rcx", "r11", "memory");
  else ring = syscall(SYS_io_uring_setup, 1, &layout);
  if (ring < 0) puts("unavailable"), exit(0);
  queues = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQ_RING);
  entry = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQES);
}

static int perform(struct io_uring_sqe operation) {
  *entry = operation;
  ++*(volatile unsigned *)(queues + layout.sq_off.tail);
  need(syscall(SYS_io_uring_enter, ring, 1, 1, IORING_ENTER_GETEVENTS, 0, 0) == 1, "io_uring_enter");
  unsigned index = (*(volatile unsigned *)(queues + layout.cq_off.head))++ % layout.cq_entries;
  return ((struct io_uring_cqe *)(queues + layout.cq_off.cqes))[index].res;
}

static char *filled(size_t bytes, int value) {
  char *start = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  need(start != MAP_FAILED, "mmap");
  return memset(start, value, bytes);
}

int main(int argc, char **argv) {
  int is_inherited = !strcmp(argv[1], "inherited"), status;
  if (is_inherited) make_ring(0);
  if (fork()) return wait(&status), status != 0;
  if (!is_inherited) make_ring(!strcmp(argv[1], "bare"));
  char *scratch = filled(DISCARDED, 'o'), *volatile heap = filled(HEAP, 'x');

  size_t stale = 0, wrong = 0;
  if (perform((struct io_uring_sqe){.opcode = IORING_OP_MADVISE, .addr = (size_t)scratch, .len = DISCARDED, .fadvise_advice = MADV_DONTNEED}))
    need(!madvise(scratch, DISCARDED, MADV_DONTNEED), "madvise");
  for (size_t i = 0; i < DISCARDED; i++) stale += scratch[i] != 0;

  struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t length = sizeof address;
  int listener = socket(AF_INET, SOCK_STREAM, 0), sender = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
  need(!bind(listener, (void *)&address, length) && !listen(listener, 1) && !getsockname(listener, (void *)&address, &length), "listen");
  connect(sender, (void *)&address, length);
  int receiver = accept(listener, NULL, NULL);
  char *message = filled(8 << 20, 'm') + (4 << 20);
  int sent = perform((struct io_uring_sqe){.opcode = IORING_OP_SEND_ZC, .fd = sender, .addr = (size_t)message, .len = SENT});
  need(sent > 0, "send");
  for (int round = 0; round < 2; round++) memset(heap, 'x', HEAP);
  static char received[SENT];
  need(recv(receiver, received, sent, MSG_WAITALL) == sent, "recv");
  for (int i = 0; i < sent; i++) wrong += received[i] != 'm';
  printf("%zu stale, %zu wrong\n", stale, wrong);
}
