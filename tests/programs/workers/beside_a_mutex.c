// p FORKS LOCKS: it rewrites a mapping, locks a robust mutex there, and then discards and unmaps another page nearby.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
enum { BYTES = 128 << 20 };
int main(int count, char **arguments) {
  char *volatile heap = mmap(NULL, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  int status;
  memset(heap, 1, BYTES);
  if (atoi(arguments[1]) && fork()) return wait(&status) < 0 || status;
  void *volatile makes_it_a_worker = malloc(9 << 20);
  memset(heap, 2, BYTES), sleep(1), memset(heap, 3, BYTES);
  pthread_mutex_t *mutex = (void *)(heap + (20 << 20));
  pthread_mutexattr_t kind;
  pthread_mutexattr_init(&kind), pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST), pthread_mutex_init(mutex, &kind);
  if (atoi(arguments[2])) pthread_mutex_lock(mutex);
  char *page = (char *)mutex + 65536;
  int advised = madvise(page, 4096, MADV_DONTNEED), byte = *page, unmapped = munmap(page, 4096);
  printf("madvise %d, then reads %d; munmap %d\n", advised, byte, unmapped);
  return advised || byte || unmapped;
}
