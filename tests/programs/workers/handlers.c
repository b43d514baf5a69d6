// Forks with many handlers, whose list lies in far memory, while other threads page. Each child checks a table that never changes.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

enum { HANDLERS = 5000, FORKS = 30, TABLE = 9 << 20, PART = 60 << 20 };

static int handled;
static char *volatile parts[3];

static void count(void) { handled++; }

// The last of the program's handlers to run before the fork.
static void evict(void) { memset(parts[0], 1, PART); }

static void *churn(void *part) {
  for (int round = 0;; round++) memset(parts[(long)part], round, PART);
}

int main(void) {
  for (int i = 0; i < 3000; i++) parts[0] = memset(malloc(1000 + i), 1, 16);
  for (int i = 0; i < HANDLERS; i++) pthread_atfork(i ? NULL : evict, NULL, count);
  char *volatile table = memset(malloc(TABLE), 7, TABLE);
  for (long i = 0; i < 3; i++) {
    parts[i] = malloc(PART);
    if (i) pthread_create(&(pthread_t){0}, NULL, churn, (void *)i);
  }
  int wrong = 0, status;
  for (int i = 0; i < FORKS; i++) {
    if (!fork()) _exit(table[i * (TABLE / FORKS)] != 7 || handled != HANDLERS);
    wrong += wait(&status) < 0 || status;
  }
  printf("%d wrong\n", wrong);
}
