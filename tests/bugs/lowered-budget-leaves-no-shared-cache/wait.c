// Holds its program up until its input ends.
#include <stdio.h>

__attribute__((constructor)) static void await_end_of_input(void) {
  puts("started");
  fflush(stdout);
  while (getchar() != EOF) continue;
}
