// Reserves 4,000 ranges of addresses, of so many KiB each, and opens one in a hundred.
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>

int main(int count, char **arguments) {
  for (int i = 0; i < 4000; i++) {
    char *range = mmap(NULL, atol(arguments[1]) << 10, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (range == MAP_FAILED) return printf("reservation %d: %m\n", i), 1;
    if (i % 100) continue;
    if (mprotect(range, 4096, PROT_READ | PROT_WRITE)) return perror("mprotect"), 1;
    *range = 1;
  }
}
