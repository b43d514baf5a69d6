// remaps HOW: a small forked child grows a mapping that it has inherited, and moves a part of another: by a `bare` instruction, the same after `_Fork`, or after `chroot`.
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { MIB = 1 << 20 };

static char *filled(size_t bytes, int value) {
  return memset(mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), value, bytes);
}

static char *remap(int is_bare, char *old, size_t bytes, size_t new_bytes, long how, char *to) {
  if (!is_bare) return mremap(old, bytes, new_bytes, how, to);
  register long flags __asm__("r10") = how, target __asm__("r8") = (long)to;
  long result = SYS_mremap;
  __asm__ volatile("syscall" : "+a"(result) : "D"(old), "S"(bytes), "d"(new_bytes), "r"(flags), "r"(target) : "rcx", "r11", "memory");
  return (char *)result;
}

int main(int count, char **arguments) {
  char *growing = filled(6 * MIB, 4), *moving = filled(6 * MIB, 5), *ballast = filled(96 * MIB, 6);
  int status, is_bare = strcmp(arguments[1], "chroot");
  if (strcmp(arguments[1], "_Fork") ? fork() : _Fork()) return wait(&status) < 0 || status;
  if (!is_bare && chroot("/usr/share")) return puts("unavailable") < 0;
  errno = EDOM;
  growing = remap(is_bare, growing, 6 * MIB, 12 * MIB, MREMAP_MAYMOVE, NULL);
  moving = remap(is_bare, moving + MIB, 3 * MIB, 3 * MIB, MREMAP_MAYMOVE | MREMAP_FIXED, ballast);
  printf("%d %d %d %d, errno %d\n", growing[5 * MIB], growing[7 * MIB], moving[2 * MIB], moving[3 * MIB], errno);
}
