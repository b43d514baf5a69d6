// Usage: backtrace MIB. Nothing here recurses. A failed check prints the callers, by their frame pointers.
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
__attribute__((noinline, noreturn)) static void fail(const char *what) {
  fprintf(stderr, "check failed: %s\n", what);
#ifdef TRACE
  for (void **frame = __builtin_frame_address(0); (void **)*frame > frame; frame = *frame) fprintf(stderr, "  %p\n", frame[1]);
#endif
  abort();
}
#define CHECK(x) ((x) ? (void)0 : fail(#x))
int main(int count, char **words) {
  CHECK(count == 2);
  size_t n = atol(words[1]) << 17; uint64_t *table = malloc(n * 8), sum = 0;
  CHECK(table);
  for (size_t i = 0; i < n; i++) table[i] = i * 0x9e3779b97f4a7c15;
  for (size_t i = 0; i < 40000; i++) sum += table[(i * 0x9e3779b97f4a7c15 >> 20) % n];
  printf("%lx\n", sum);
}
