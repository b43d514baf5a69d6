// A small forked child maps 160 MiB, by a bare instruction if it has an argument, and says where that lies.
#include <stdio.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { BYTES = 160 << 20, ACCESS = PROT_READ | PROT_WRITE, FLAGS = MAP_PRIVATE | MAP_ANONYMOUS };

static long map_bare(void) {
  register long flags __asm__("r10") = FLAGS, file __asm__("r8") = -1, offset __asm__("r9") = 0;
  long result = SYS_mmap;
  __asm__ volatile("syscall" : "+a"(result) : "D"(0L), "S"((long)BYTES), "d"((long)ACCESS), "r"(flags), "r"(file), "r"(offset) : "rcx", "r11", "memory");
  return result;
}

int main(int count, char **arguments) {
  if (fork()) return wait(NULL) < 0;
  long start = count > 1 ? map_bare() : (long)mmap(NULL, BYTES, ACCESS, FLAGS, -1, 0);
  puts(start >> 44 == 4 ? "far" : "local");
}
