#include <stdio.h>
#include <stdlib.h>
#include <string.h>
void *xmalloc(size_t bytes);
int main(int count, char **words) {
  long n = atol(words[1]), sum = 0, *a = xmalloc(n * 8);
  memset(a, 0, n * 8);
  for (long i = 0; i < n; i++) a[i * 7919 % n] += i;
  for (long i = 0; i < n; i++) sum += a[a[i] % n];
  printf("%ld\n", sum);
}
