// Two functions call each other through a function of another file.
#include <stdio.h>
#include <stdlib.h>
long *a, n, f(long), g(long), via(long (*)(long), long);
long f(long d) {
  if (!d) return 1;
  long s = 0; for (long i = 0; i < 32; i++) s ^= a[(d * 32 + i) % n];
  long r = via(g, d - 1); for (long i = 0; i < 32; i++) s ^= a[(d * 32 + i) % n];
  return s + r % 999983; }
long g(long d) {
  if (!d) return 1;
  long s = 0; for (long i = 0; i < 64; i++) s ^= a[(d * 64 + i) % n];
  long r = via(f, d - 1); for (long i = 0; i < 16; i++) s += a[(d * 16 + i) * 7919 % n];
  return s + r % 999983; }
int main(int count, char **words) {
  n = 1000000 + count, a = malloc(n * 8);
  for (long i = 0; i < n; i++) a[i] = i % 1013;
  printf("%ld\n", f(atol(words[1])));
}
