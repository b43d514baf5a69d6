// A forked child blocks every signal and maps 6 MiB, by a bare instruction if it has an argument, fills it and syncs.
#include <farside.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { BYTES = 6 << 20, ACCESS = PROT_READ | PROT_WRITE, FLAGS = MAP_PRIVATE | MAP_ANONYMOUS };

static long *map_bare(void) {
  register long flags __asm__("r10") = FLAGS, file __asm__("r8") = -1, offset __asm__("r9") = 0;
  long result = SYS_mmap;
  __asm__ volatile("syscall" : "+a"(result) : "D"(0L), "S"((long)BYTES), "d"((long)ACCESS), "r"(flags), "r"(file), "r"(offset) : "rcx", "r11", "memory");
  return (long *)result;
}

int main(int count, char **arguments) {
  int status;
  if (fork()) return wait(&status) < 0 || status;
  syscall(SYS_rt_sigprocmask, SIG_SETMASK, &(long){-1}, NULL, 8);
  long *words = count > 1 ? map_bare() : mmap(NULL, BYTES, ACCESS, FLAGS, -1, 0);
  syscall(SYS_rt_sigprocmask, SIG_SETMASK, &(long){0}, NULL, 8);
  for (int i = 0; i < BYTES / 8; i++) words[i] = random();
  return farside_sync();
}
