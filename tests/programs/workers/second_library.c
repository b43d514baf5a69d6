// Two threads fork again and again, one of them by a second copy of the C library. Each child checks a table.
// With `child`, a small forked child loads that copy and does all this. With `fixed`, no code can be changed from just before the loading on.
// With `traced`, that child has a tracer. With `traced-heir`, it has also inherited the table.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>

enum { FORKS = 100, TABLE = 96 << 20, SET_MDWE = 65 };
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

int main(int count, char **arguments) {
  const char *how = count > 1 ? arguments[1] : "";
  int status, is_traced = !!strstr(how, "traced");
  if (!strcmp(how, "traced-heir")) table = memset(malloc(TABLE), 7, TABLE);
  if ((is_traced || !strcmp(how, "child")) && fork()) {
    for (pid_t child; (child = wait(&status)) > 0 && WIFSTOPPED(status);) ptrace(PTRACE_CONT, child, NULL, (long)WSTOPSIG(status));
    return status != 0;
  }
  if (is_traced && (ptrace(PTRACE_TRACEME, 0, NULL, NULL) || !dlopen("libm.so.6", RTLD_NOW))) return 2;
  if (!strcmp(how, "fixed") && prctl(SET_MDWE, 1L, 0L, 0L, 0L)) return 2;
  void *library = dlmopen(LM_ID_NEWLM, "libc.so.6", RTLD_NOW);
  if (!library) return puts("not loaded") < 0;
  void *second_fork = dlsym(library, "fork"), *others;
  if (!table) table = memset(malloc(TABLE), 7, TABLE);
  pthread_t thread;
  pthread_create(&thread, NULL, count_wrong, fork);
  long wrong = (long)count_wrong(second_fork);
  pthread_join(thread, &others);
  printf("%ld wrong\n", wrong + (long)others);
}
