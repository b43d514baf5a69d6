// Forks by calls that write the child's id to a word which has left, while other threads page.
#define _GNU_SOURCE
#include <linux/sched.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { FORKS = 30, PART = 60 << 20 };

static void *churn(void *unused) {
  char *volatile part = malloc(PART);
  for (int round = 0;; round++) memset(part, round, PART);
}

static int end(void *unused) { return 0; }

int main(void) {
  char *table = calloc(1, PART);
  for (int i = 0; i < 2; i++) pthread_create(&(pthread_t){0}, NULL, churn, NULL);
  int wrong = 0;
  for (int i = 0; i < FORKS; i++) {
    pid_t *id = (pid_t *)(table + i * (PART / FORKS));
    struct clone_args how = {.flags = CLONE_PARENT_SETTID, .parent_tid = (long)id, .exit_signal = SIGCHLD};
    static _Alignas(16) char stack[64 << 10];
    usleep(20000);
    long child = i % 3 == 0   ? clone(end, stack + sizeof stack, CLONE_PARENT_SETTID | SIGCHLD, NULL, id)
                 : i % 3 == 1 ? syscall(SYS_clone, CLONE_PARENT_SETTID | SIGCHLD, 0, id)
                              : syscall(SYS_clone3, &how, sizeof how);
    if (!child) _exit(0);
    wrong += *id != child || wait(NULL) != child;
  }
  printf("%d wrong\n", wrong);
}
