// p BYTES: a forked child runs code on stacks of that size from malloc, as Boost.Context does by default. The code needs under 6 KiB.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>
void call_on(void *top, void (*code)(void));
__asm__("call_on: push %rbp; mov %rsp, %rbp; mov %rdi, %rsp; call *%rsi; mov %rbp, %rsp; pop %rbp; ret");
static char *volatile heap;
static void compute(void) {
  volatile char buffer[5000];
  for (long step = 0; step < 3000000; step++) buffer[step % sizeof buffer] = step;
}
int main(int count, char **arguments) {
  int status, bytes = atoi(arguments[1]), wrong = 0;
  memset(heap = malloc(32 << 20), 1, 32 << 20);
  if (fork()) return wait(&status) < 0 || status;
  for (int fiber = 0; fiber < 100; fiber++) {
    volatile long *data = calloc(512, sizeof *data);
    call_on((char *)malloc(bytes) + bytes, compute);
    for (int at = 0; at < 512; at++) wrong += data[at] != 0;
  }
  dprintf(1, "%d wrong\n", wrong);
  return wrong != 0;
}
