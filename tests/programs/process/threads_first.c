// Starts a pool of threads, as a program does before it reads its input, and then fills a table.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { THREADS = 48, TABLE_BYTES = 400 << 20, MAX_LOCAL_PAGES = 300 << 8 };

static pthread_barrier_t has_allocated;

static void *idle(void *unused) {
  free(malloc(100));
  pthread_barrier_wait(&has_allocated);
  pause();
  return unused;
}

int main(void) {
  pthread_barrier_init(&has_allocated, NULL, 2);
  for (int count = 0; count < THREADS; count++) {
    pthread_t thread;
    if (pthread_create(&thread, NULL, idle, NULL)) return puts("a thread is refused"), 1;
    pthread_barrier_wait(&has_allocated);
  }
  char *table = malloc(TABLE_BYTES);
  if (!table) return puts("the table is refused"), 1;
  memset(table, 1, TABLE_BYTES);
  long resident_pages;
  if (fscanf(fopen("/proc/self/statm", "r"), "%*d %ld", &resident_pages) != 1) return 2;
  puts(resident_pages < MAX_LOCAL_PAGES ? "far" : "local");
}
