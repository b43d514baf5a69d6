// Fills a table, and forks at its first byte of input. It never ends by itself, and with an argument nor does its child.
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char **argv) {
  char *volatile table = memset(malloc(100 << 20), 1, 100 << 20), byte;
  if (write(1, "ready\n", 6) == 6 && read(0, &byte, 1) == 1 && fork()) pause();
  if (argc > 1 && write(1, "child\n", 6) == 6) pause();
}
