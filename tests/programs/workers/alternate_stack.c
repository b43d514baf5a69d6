// p HOW: a forked child has an alternate stack for signals.
//   unused     it raises a signal whose handler, on the usual stack, allocates and frees
//   used       the same on the alternate stack
//   small      it only computes, and the alternate stack has the traditional MINSIGSTKSZ
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
static char *volatile heap, stack[1 << 20];
static void handle(int unused) {
  volatile long own[1024];
  int wrong = 0;
  for (int at = 0; at < 1024; at++) own[at] = at;
  while (clock() < CLOCKS_PER_SEC / 5 && !wrong) {
    free(heap = malloc(3 << 20));
    for (int at = 0; at < 1024; at++) wrong += own[at] != at;
  }
  if (wrong) dprintf(1, "%d of the handler's variables are wrong\n", wrong), _exit(1);
}
int main(int count, char **arguments) {
  int status, is_small = !strcmp(arguments[1], "small"), flags = strcmp(arguments[1], "used") ? 0 : SA_ONSTACK;
  memset(heap = malloc(32 << 20), 1, 32 << 20);
  sigaltstack(&(stack_t){stack, 0, is_small ? 2048 : sizeof stack}, NULL);
  sigaction(SIGUSR1, &(struct sigaction){.sa_handler = handle, .sa_flags = flags}, NULL);
  if (fork()) return wait(&status), printf("%s: status %d\n", arguments[1], status), status != 0;
  if (!is_small) return raise(SIGUSR1);
  for (volatile long step = 0; step < 200000000; step++) {}
}
