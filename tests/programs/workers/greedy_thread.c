#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

// With an argument it closes them instead.
static void *take_descriptors(void *closes) {
  for (;;) closes ? closefrom(3) : (void)dup(0);
}

int main(int argc, char **argv) {
  size_t bytes = 128 << 20;
  volatile char *data = memset(malloc(bytes), 4, bytes);
  int status, good = 0;
  while (dup(0) >= 0) {}
  pthread_create(&(pthread_t){0}, NULL, take_descriptors, argv[1]);
  for (int count = 0; count < 20; count++) {
    if (!fork()) _exit(data[5000] != 4);
    good += wait(&status) > 0 && !status;
  }
  printf("%d\n", good);
}
