#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

// With an argument, the code lies where static programs do.
int main(int count, char **arguments) {
  volatile char *data = memset(malloc(128 << 20), 4, 128 << 20);
  pid_t job = getpid();
  static const unsigned char EXIT[] = {0xb8, SYS_exit_group, 0, 0, 0, 0x0f, 0x05};
  void *page = mmap(count > 1 ? (void *)0x10000000 : NULL, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS | MAP_32BIT, -1, 0);
  if (fork()) ((void (*)(int))memcpy(page, EXIT, sizeof EXIT))(0);
  while (getppid() == job) usleep(10000);
  long sum = 0;
  for (int at = 0; at < 128 << 20; at += 4096) sum += data[at];
  printf("%ld\n", sum);
}
