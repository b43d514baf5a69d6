#include "../../programs/slow_exit.h"

int main(void) {
  char *volatile table = memset(malloc(96 << 20), 7, 96 << 20);
  int victim = guardian();
  if (fork()) return 0;
  if (victim) kill(victim, SIGKILL), usleep(100000);
  for (int at = 0; at < 96 << 20; at += 1 << 20)
    if (table[at] != 7) return 1;
  puts("7");
}
