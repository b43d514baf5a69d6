// Asks for 200 MiB once it has read a line.
#include <stdio.h>
#include <stdlib.h>

int main(void) {
  dprintf(1, "ready\n");
  getchar();
  char *volatile block = malloc(200 << 20);
  dprintf(1, "answer: %s\n", block ? "granted" : "refused");
}
