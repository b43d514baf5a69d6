// Starts a thread on a stack of the program's own, after scattered reads of a large heap.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

enum { MIB = 1 << 20, HEAP = 128 * MIB };
struct pool { pthread_mutex_t lock; char stack[256 << 10]; };
static void *nothing(void *argument) { return argument; }

int main(int count, char **arguments) {
  struct pool *pool = memset(aligned_alloc(2 * MIB, 2 * MIB), 1, sizeof *pool);
  volatile char *heap = memset(malloc(HEAP), 1, HEAP);
  for (int i = 0; i < 20000; i++) (void)heap[random() % HEAP];
  char *stack = pool->stack;
  size_t bytes = sizeof pool->stack;
  pthread_mutexattr_t kind;
  pthread_mutexattr_init(&kind);
  if (!strcmp(arguments[1], "robust")) pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
  if (!strcmp(arguments[1], "hole") || !strcmp(arguments[1], "reserved")) {
    bytes = *arguments[1] == 'h' ? MIB : 1024 * MIB;
    stack = mmap(NULL, bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (mprotect(stack + bytes - MIB, MIB, PROT_READ | PROT_WRITE)) return 2;
    if (bytes == MIB) munmap(stack, 4096);
  }
  pthread_mutex_init(&pool->lock, &kind), pthread_mutex_lock(&pool->lock);
  pthread_t thread;
  pthread_attr_t attributes;
  pthread_attr_init(&attributes), pthread_attr_setstack(&attributes, stack, bytes);
  int error = pthread_create(&thread, &attributes, nothing, NULL);
  if (error) return printf("%s: pthread_create: %s\n", arguments[1], strerror(error)), 1;
  return pthread_join(thread, NULL);
}
