// Two lambdas call each other through `std::function`, to the given depth.
#include <cstdio>
#include <cstdlib>
#include <functional>
long *a, n;
int main(int count, char **words) {
  n = 1000000 + count, a = (long *)malloc(n * 8);
  for (long i = 0; i < n; i++) a[i] = i % 1013;
  std::function<long(long)> f, g;
  f = [&](long d) -> long {
    if (!d) return 1;
    long s = 0; for (long i = 0; i < 32; i++) s ^= a[(d * 32 + i) % n];
    long r = g(d - 1); for (long i = 0; i < 32; i++) s ^= a[(d * 32 + i) % n];
    return s + r % 999983; };
  g = [&](long d) -> long {
    if (!d) return 1;
    long s = 0; for (long i = 0; i < 32; i++) s += a[(d + i * 977) % n];
    long r = f(d - 1); for (long i = 0; i < 32; i++) s += a[(d * 32 + i) * 7919 % n];
    return s + r % 999983; };
  printf("%ld\n", f(atol(words[1])));
}
