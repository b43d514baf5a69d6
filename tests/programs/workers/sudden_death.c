// Is killed as soon as its fork has returned, which is usually before the child is served.
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(void) {
  char *volatile heap = memset(malloc(128 << 20), 1, 128 << 20);
  pid_t parent = getpid();
  if (fork()) kill(parent, SIGKILL);
  while (getppid() == parent) usleep(1000);
  long sum = 0;
  for (int at = 0; at < 128 << 20; at += 4096) sum += heap[at];
  printf("%ld\n", sum);
}
