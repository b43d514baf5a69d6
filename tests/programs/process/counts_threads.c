// Has a loop that is worth tuning, and then prints how many threads it can start, up to 300.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { ROWS = 1 << 23, THREADS = 300 };

static void *nap(void *unused) { return pause(), unused; }

int main(void) {
  long *table = malloc(ROWS * sizeof *table), sum = 0;
  for (size_t row = 0; row < ROWS; row++) table[row] = row * 2654435761u % ROWS;
  for (size_t row = 0; row < ROWS; row += 16) sum += table[table[row]];
  pthread_t thread;
  int threads = 0;
  while (threads < THREADS && !pthread_create(&thread, NULL, nap, NULL)) threads++;
  printf("%d\n", threads);
  return sum == 0;
}
