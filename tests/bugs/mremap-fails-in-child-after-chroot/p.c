#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

int main(void) {
  size_t bytes = 128 << 20;
  char *data = memset(mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 4, bytes);
  if (fork()) return wait(NULL) < 0;
  if (chroot("/usr/share")) return 1;
  data = mremap(data, bytes, 2 * bytes, MREMAP_MAYMOVE);
  data == MAP_FAILED ? puts("failed") : printf("%d\n", data[5 << 20] + data[bytes]);
}
