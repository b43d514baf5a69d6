// setbacks HOW: a forked child loses its runtime, or cannot have one. Its own child then reads the first process's heap.
//
//   retreats     it starts a thread, forks, and lowers its limit on open files
//   undumpable   it is no longer dumpable, and grows. If it is root, it first loses the right to open others' files
#define _GNU_SOURCE
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/fsuid.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

static void *idle(void *unused) { return unused; }

static int waited(void) {
  int status;
  return wait(&status) < 0 || status;
}

int main(int count, char **arguments) {
  char *volatile text = strcpy(malloc(4 << 20), "inherited");
  if (fork()) return waited();
  if (!strcmp(arguments[1], "retreats")) {
    pthread_t thread;
    if (pthread_create(&thread, NULL, idle, NULL) || pthread_join(thread, NULL)) return 2;
    if (!fork()) _exit(0);
    if (waited() || setrlimit(RLIMIT_NOFILE, &(struct rlimit){512, 512})) return 2;
  } else {
    setfsuid(65534), prctl(PR_SET_DUMPABLE, 0L);
    void *volatile block = malloc(20 << 20);
    if (!block) return 2;
  }
  return fork() ? waited() : puts(text) < 0;
}
