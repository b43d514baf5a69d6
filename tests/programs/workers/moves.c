// A forked worker moves mappings to fixed addresses, from what it has inherited into its own far memory and back.
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PAGE = 4096, BYTES = 12 << 20, CASES = 4 };

static unsigned char *filled(int value) {
  unsigned char *start = mmap(NULL, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  for (int at = 0; at < BYTES; at += PAGE) start[at] = value + at / PAGE;
  return start;
}

static void show(unsigned char *start) {
  unsigned long sum = 0;
  for (int at = 0; at < BYTES; at += PAGE) sum = sum * 31 + start[at];
  printf("%lx, writable %d\n", sum, getcwd((char *)start + 8, PAGE - 8) != NULL);
}

static void move(int way, unsigned char *from, unsigned char *to) {
  size_t old_bytes = way == 1 ? BYTES / 2 : BYTES, new_bytes = way == 2 ? BYTES / 2 : BYTES;
  if (way % 2) mprotect(from, BYTES, PROT_READ);
  printf("without MAYMOVE: %d\n", mremap(from, old_bytes, new_bytes, MREMAP_FIXED, to) == MAP_FAILED ? errno : 0);
  if (mremap(from, old_bytes, new_bytes, MREMAP_MAYMOVE | MREMAP_FIXED | (way == 3 ? MREMAP_DONTUNMAP : 0), to) != to) perror("mremap"), exit(1);
  show(to);
  if (way == 3) show(from);
}

int main(void) {
  unsigned char *inherited[2 * CASES], *own[2 * CASES];
  int status;
  for (int i = 0; i < 2 * CASES; i++) inherited[i] = filled(i);
  if (fork()) return wait(&status) < 0 || status;
  for (int i = 0; i < 2 * CASES; i++) own[i] = filled(50 + i);
  for (int i = 0; i < CASES; i++) move(i, inherited[i], own[i]), move(i, own[CASES + i], inherited[CASES + i]);
  fflush(stdout);
  if (fork()) return wait(&status) < 0 || status;
  for (int i = 0; i < CASES; i++) show(own[i]), show(inherited[CASES + i]);
}
