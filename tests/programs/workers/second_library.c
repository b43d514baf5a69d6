// Two threads fork again and again, one of them by a second copy of the C library. Each child checks a table.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

enum { FORKS = 100, TABLE = 96 << 20 };
static char *volatile table;

static void *count_wrong(void *way) {
  long wrong = 0;
  for (int i = 0, status; i < FORKS; i++) {
    pid_t child = ((pid_t(*)(void))way)();
    if (!child) _exit(table[i * (TABLE / FORKS)] != 7);
    wrong += child < 0 || waitpid(child, &status, 0) < 0 || status;
  }
  return (void *)wrong;
}

int main(void) {
  void *second_fork = dlsym(dlmopen(LM_ID_NEWLM, "libc.so.6", RTLD_NOW), "fork"), *others;
  table = memset(malloc(TABLE), 7, TABLE);
  pthread_t thread;
  pthread_create(&thread, NULL, count_wrong, fork);
  long wrong = (long)count_wrong(second_fork);
  pthread_join(thread, &others);
  printf("%ld wrong\n", wrong + (long)others);
}
