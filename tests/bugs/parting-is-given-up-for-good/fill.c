// fill MIB COUNT: fills arrays and syncs. Each line of input checks all, rewrites all and syncs.
#include <dlfcn.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
int main(int, char **words) {
  static uint64_t *a[512]; uint64_t n = atol(words[1]) << 17, count = atol(words[2]), g = 0;
  int (*sync)(void) = dlsym(RTLD_DEFAULT, "farside_sync");
  setvbuf(stdout, 0, _IOLBF, 0);
  for (uint64_t k = 0; k < count; k++) {
    if (!(a[k] = malloc(n * 8))) { printf("refused at %lu\n", k); count = k; break; }
    for (uint64_t i = 0; i < n; i += 512) a[k][i] = k << 32 ^ i;
  }
  printf("round 0 sync %d\n", sync());
  while (getchar() != EOF) {
    for (uint64_t k = 0; k < count; k++)
      for (uint64_t i = 0; i < n; i += 512) {
        if (a[k][i] != (k << 32 ^ i ^ g << 48)) return puts("WRONG"), 3;
        a[k][i] = k << 32 ^ i ^ (g + 1) << 48;
      }
    printf("round %lu sync %d\n", ++g, sync());
  }
}
