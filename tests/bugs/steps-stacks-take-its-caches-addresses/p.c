// Starts a pool of threads, as a program does before it reads its input, and then fills a table.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { TABLE = 600 << 20 };

static void *nap(void *unused) { return free(malloc(100)), pause(), unused; }

int main(int count, char **words) {
  pthread_t thread;
  int threads = 0;
  while (threads < atoi(words[1]) && !pthread_create(&thread, 0, nap, 0)) threads++, usleep(5000);
  char *table = malloc(TABLE);
  if (!table) return printf("%d threads, and no table\n", threads), 0;
  memset(table, 1, TABLE);
  sleep(3);
  long pages;
  if (fscanf(fopen("/proc/self/statm", "r"), "%*d %ld", &pages) != 1) return 2;
  printf("%d threads, and a %s table\n", threads, pages >> 8 < 300 ? "far" : "local");
}
