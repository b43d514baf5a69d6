// Syncs, and then changes one byte of a far heap, at each line of its input.
// Argument: `mutex` holds a robust mutex in that byte's line, which can then not move. `child` keeps a forked child, which needs the old byte.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int argc, char **argv) {
  int (*sync)(void) = dlsym(RTLD_DEFAULT, "farside_sync");
  char *volatile heap = memset(malloc(96 << 20), 1, 96 << 20), line[8], value = 1;
  int ends[2], status = 0;
  if (sync() || pipe(ends)) return 2;
  if (!strcmp(argv[1], "mutex")) {
    pthread_mutexattr_t kind;
    pthread_mutexattr_init(&kind);
    pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
    pthread_mutex_init((pthread_mutex_t *)heap, &kind);
    pthread_mutex_lock((pthread_mutex_t *)heap);
  } else if (!fork()) {
    close(ends[1]);
    _exit(read(ends[0], line, 1) || heap[100] != 1);
  }
  setvbuf(stdout, NULL, _IONBF, 0);
  while (fgets(line, sizeof line, stdin)) {
    int error = sync() ? errno : 0;
    // This may fetch the page, so it must come before the outage.
    if (!error) heap[100] = ++value;
    puts(error ? strerrorname_np(error) : "saved");
  }
  close(ends[1]), wait(&status);
  return status || heap[100] != value;
}
