// A forked child keeps to its parent's advice: a guard outlasts `mprotect`, and what is withheld stays so while another thread moves it.
#define _GNU_SOURCE
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PAGE = 4096, BYTES = 4 << 20, OPEN = PROT_READ | PROT_WRITE, GUARD_INSTALL = 102, SECRET = 7 };

static char *map(void) { return mmap(NULL, BYTES, OPEN, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); }

// The byte, or -1 if it cannot be read.
static int peek(char *address) {
  int ends[2];
  char byte;
  return !pipe(ends) && write(ends[1], address, 1) == 1 && read(ends[0], &byte, 1) == 1 ? byte : -1;
}

static int is_child_wrong(void) {
  int status;
  return wait(&status) < 0 || status;
}

static char *places[2];

static void *move(void *unused) {
  for (int from = 0;; from ^= 1) mremap(places[from], BYTES, BYTES, MREMAP_MAYMOVE | MREMAP_FIXED | MREMAP_DONTUNMAP, places[!from]), usleep(100);
}

int main(void) {
  char *guarded = map();
  int has_guard = !madvise(guarded + PAGE, PAGE, GUARD_INSTALL), leaks = 0;
  if (!fork()) _exit(mprotect(guarded, BYTES, PROT_READ) || peek(guarded) != 0 || (has_guard && peek(guarded + PAGE) != -1));
  printf("%d guards lifted, ", is_child_wrong());
  places[0] = memset(map(), SECRET, BYTES), places[1] = map();
  madvise(places[0], BYTES, MADV_DONTFORK);
  pthread_create(&(pthread_t){0}, NULL, move, NULL);
  for (int round = 0; round < 100; round++, leaks += is_child_wrong())
    if (!fork()) _exit(peek(places[0]) == SECRET || peek(places[1]) == SECRET);
  printf("%d leaks\n", leaks);
}
