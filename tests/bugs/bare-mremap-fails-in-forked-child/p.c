#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

int main(void) {
  size_t bytes = 128 << 20;
  char *data = memset(mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 4, bytes);
  if (fork()) return wait(NULL) < 0;
  register long flags __asm__("r10") = MREMAP_MAYMOVE;
  long moved = SYS_mremap;
  __asm__ volatile("syscall" : "+a"(moved) : "D"(data), "S"(bytes), "d"(2 * bytes), "r"(flags) : "rcx", "r11", "memory");
  moved < 0 ? puts("failed") : printf("%d\n", ((char *)moved)[5 << 20] + ((char *)moved)[bytes]);
}
