// Sorts 64 MiB of rows, whose width is the argument.
#include <stdio.h>
#include <stdlib.h>
static int compare(const void *a, const void *b) { return (*(const long *)a > *(const long *)b) - (*(const long *)a < *(const long *)b); }
int main(int argc, char **argv) {
  size_t width = atoi(argv[1]), count = (64 << 20) / width;
  char *rows = calloc(count, width);
  for (size_t i = 0; i < count; i++) *(long *)(rows + i * width) = random();
  qsort(rows, count, width, compare);
  printf("%ld\n", *(long *)(rows + count / 2 * width));
}
