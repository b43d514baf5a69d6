// overwrites HOW [silent]: a forked child writes over far more inherited memory than a small budget holds, and says when it has become small again.
//
//   plain      it makes no call meanwhile
//   alternate  the same, with a stack for signals
//   threads    four threads add to every page, again and again
//   break      it fills what it adds to its parent's break
//   reserved   it opens and fills its parent's reservation
//
// Unless it is `silent`, it allocates a byte now and then while it waits to become small.
// It then changes parts by each kind of call, and it and a child of its own check every word. So does the parent, of its own.
#define _GNU_SOURCE
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PAGE = 4096, MIB = 1 << 20, BYTES = 160 * MIB, PAGES = BYTES / PAGE, WORDS = PAGE / 8, THREADS = 4, ROUNDS = 2 };
enum { OPEN = PROT_READ | PROT_WRITE, PRIVATE = MAP_PRIVATE | MAP_ANONYMOUS };

static volatile uint64_t (*pages)[WORDS];
// What has been added to each page's first word. ZEROED and GONE are special.
static uint8_t added[PAGES];
enum { ZEROED = 254, GONE = 255 };

static void need(int is_so, const char *what) {
  if (!is_so) perror(what), _exit(3);
}

static uint64_t first_value(size_t page, size_t word) { return (page * WORDS + word + 1) * 0x9e3779b97f4a7c15; }

static void fill(void) {
  for (size_t page = 0; page < PAGES; page++)
    for (size_t word = 0; word < WORDS; word++) pages[page][word] = first_value(page, word);
}

static void *add(void *rounds) {
  for (size_t step = 0; step < (size_t)rounds * PAGES; step++) {
    __atomic_fetch_add(pages[step % PAGES], 1, __ATOMIC_RELAXED);
    __atomic_fetch_add(&added[step % PAGES], 1, __ATOMIC_RELAXED);
  }
  return NULL;
}

static void check(const char *who) {
  size_t wrong = 0;
  for (size_t page = 0; page < PAGES; page++)
    for (size_t word = 0; word < WORDS && added[page] != GONE; word++)
      wrong += pages[page][word] != (added[page] == ZEROED ? 0 : first_value(page, word) + (word ? 0 : added[page]));
  dprintf(1, "%s: %zu wrong\n", who, wrong);
}

static int is_silent;

static void await_shrinking(void) {
  for (long kib = -1; kib < 0 || kib > 96 << 10; usleep(10000)) {
    char line[100], buffer[BUFSIZ], *volatile block = is_silent ? NULL : malloc(1);
    free(block);
    FILE *status = fopen("/proc/self/status", "r");
    setbuf(status, buffer);
    while (fgets(line, sizeof line, status)) sscanf(line, "RssAnon: %ld", &kib);
    fclose(status);
  }
  dprintf(1, "small\n");
}

// Each part begins and ends inside a line of 2 MiB, and covers a whole one.
enum { PART = 5 * MIB };
static void *part(int number, int becomes) {
  size_t page = (number * 8 * MIB) / PAGE + 3;
  if (becomes) memset(&added[page], becomes, PART / PAGE);
  return (void *)pages[page];
}

static void *idle(void *unused) { return unused; }

static void change_parts(void) {
  need(!madvise(part(0, ZEROED), PART, MADV_DONTNEED), "madvise");
  need(!munmap(part(1, GONE), PART), "munmap");
  need(mmap(part(2, ZEROED), PART, OPEN, PRIVATE | MAP_FIXED, -1, 0) != MAP_FAILED, "mmap");
  need(!mprotect(part(3, 0), PART, PROT_NONE) && !mprotect(part(3, 0), PART, OPEN), "mprotect");
  void *away = mremap(part(4, 0), PART, PART, MREMAP_MAYMOVE | MREMAP_FIXED, part(5, GONE));
  need(mremap(away, PART, PART, MREMAP_MAYMOVE | MREMAP_FIXED, part(4, 0)) == part(4, 0), "mremap");
  need(!mlock(part(6, 0), PAGE), "mlock");
  pthread_t thread;
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstack(&attributes, part(7, GONE), PART);
  need(!pthread_create(&thread, &attributes, idle, NULL) && !pthread_join(thread, NULL), "a thread");
}

static int waited(void) {
  int status;
  return wait(&status) < 0 || status;
}

int main(int count, char **arguments) {
  const char *how = arguments[1];
  is_silent = count > 2;
  static char alternate[1 << 16];
  if (!strcmp(how, "alternate")) sigaltstack(&(stack_t){alternate, 0, sizeof alternate}, NULL);
  int is_break = !strcmp(how, "break"), is_reserved = !strcmp(how, "reserved");
  pages = is_break ? sbrk(PAGE) : mmap(NULL, BYTES, is_reserved ? PROT_NONE : OPEN, PRIVATE, -1, 0);
  if (!is_break && !is_reserved) fill();
  if (fork()) {
    if (waited()) return 1;
    return is_break || is_reserved ? 0 : (check("parent"), 0);
  }
  if (is_break) {
    pages = sbrk(0);
    for (int step = 0; step < BYTES / MIB; step++) need(sbrk(MIB) == (char *)pages + step * MIB, "sbrk");
  }
  if (is_reserved) need(!mprotect((void *)pages, BYTES, OPEN), "mprotect");
  if (is_break || is_reserved) fill();
  pthread_t threads[THREADS];
  int helpers = strcmp(how, "threads") ? 0 : THREADS;
  for (int index = 0; index < helpers; index++) pthread_create(&threads[index], NULL, add, (void *)ROUNDS);
  add((void *)1);
  while (helpers--) pthread_join(threads[helpers], NULL);
  await_shrinking();
  if (!fork()) return add((void *)1), await_shrinking(), change_parts(), check("grandchild"), 0;
  change_parts();
  if (waited()) return 1;
  check("child");
  return fork() ? waited() : (check("grandchild"), 0);
}
