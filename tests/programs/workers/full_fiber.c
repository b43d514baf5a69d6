// full_fiber HOW: a small forked child maps memory by a bare instruction, on a stack that has no room left. Below that stack lies a table.
// It has an `alternate` stack that is too small for a signal, or `none`.
#define _GNU_SOURCE
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { BYTES = 1 << 20 };
static char table[64 << 10] __attribute__((aligned(16))), alternate[2048];

static char *map_on(char *stack) {
  register long flags __asm__("r10") = MAP_PRIVATE | MAP_ANONYMOUS, file __asm__("r8") = -1, offset __asm__("r9") = 0;
  long result = SYS_mmap, access = PROT_READ | PROT_WRITE;
  __asm__ volatile("xchg %%rbx, %%rsp; syscall; xchg %%rbx, %%rsp"
                   : "+a"(result), "+b"(stack)
                   : "D"(0L), "S"((long)BYTES), "d"(access), "r"(flags), "r"(file), "r"(offset)
                   : "rcx", "r11", "memory");
  return (char *)result;
}

int main(int count, char **arguments) {
  int status, wrong = 0;
  if (fork()) return wait(&status) < 0 || status;
  stack_t old, new = {alternate, 0, sizeof alternate};
  sigaltstack(NULL, &old);
  if (!strcmp(arguments[1], "alternate")) sigaltstack(&new, NULL);
  memset(map_on(memset(table, 7, sizeof table) + sizeof table), 1, BYTES);
  for (size_t at = 0; at < sizeof table; at++) wrong += table[at] != 7;
  printf("%d wrong; it had %zu bytes at %p with flags %d\n", wrong, old.ss_size, old.ss_sp, old.ss_flags);
}
