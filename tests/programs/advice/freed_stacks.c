// 200 times: runs a thread to its end, frees the stack that it was given (if there is a second argument), and adds 2 MiB of data.
// Prints the peak resident size in MiB.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>

void *volatile kept;
static void *nothing(void *argument) { return argument; }

int main(int count, char **arguments) {
  size_t bytes = atol(arguments[1]) << 10;
  for (int i = 0; i < 200; i++) {
    void *stack;
    pthread_t thread;
    pthread_attr_t attributes;
    if (posix_memalign(&stack, 4096, bytes) || pthread_attr_init(&attributes)) return 1;
    if (count > 2 && pthread_attr_setstack(&attributes, stack, bytes)) return 1;
    if (pthread_create(&thread, &attributes, nothing, NULL) || pthread_join(thread, NULL)) return 1;
    free(stack);
    for (size_t done = 0; done < 2 << 20; done += bytes) kept = memset(malloc(bytes), 1, bytes);
  }
  struct rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  printf("%ld\n", usage.ru_maxrss >> 10);
}
