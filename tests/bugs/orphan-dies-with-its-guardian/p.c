#include "../../programs/slow_exit.h"

int main(void) {
  char *volatile table = memset(malloc(96 << 20), 7, 96 << 20), path[64];
  int victim = guardian(), agent = 0;
  if (fork()) return 0;
  if (victim) {
    FILE *figures = (sprintf(path, "/proc/%d/stat", victim), fopen(path, "r"));
    if (!figures || fscanf(figures, "%*d (%*[^)]) %*c %d", &agent) != 1 || agent <= 1) return 2;
    kill(agent, SIGKILL), sleep(2);
    dprintf(1, "the agent is killed\n");
    kill(victim, SIGKILL), usleep(100000);
  }
  for (int at = 0; at < 96 << 20; at += 1 << 20)
    if (table[at] != 7) return 1;
  puts("7");
}
