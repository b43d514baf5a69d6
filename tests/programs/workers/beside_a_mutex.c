// p FORKS LOCKS [touch]: it rewrites a mapping, locks a robust mutex there, and then discards and unmaps another page nearby.
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
enum { BYTES = 128 << 20 };
static sigjmp_buf before_access;
static void on_fault(int signal) { siglongjmp(before_access, 1); }
static void touch(const char *when, volatile char *page) {
  if (sigsetjmp(before_access, 1)) printf("%s: faults\n", when);
  else printf("%s: reads %d\n", when, *page);
  fflush(stdout);
}
static void map_again(char *page) {
  printf("mmap %d\n", mmap(page, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == page);
  touch("mapped again", page);
}
static void use_the_hole(char *heap, char *page, pthread_mutex_t *mutex) {
  signal(SIGSEGV, on_fault);
  touch("unmapped", page);
  printf("madvise %d\n", madvise(page, 4096, MADV_DONTNEED));
  printf("mprotect %d\n", mprotect(page, 4096, PROT_READ | PROT_WRITE));
  touch("advised", page);
  map_again(page);
  *page = 9, munmap(page, 4096);
  memset(heap + BYTES / 4, 4, BYTES / 4 * 3);
  touch("after evictions", page), touch("its neighbour", page + 4096);
  if (fork() == 0) touch("in a child", page), _exit(0);
  wait(NULL);
  pthread_mutex_unlock(mutex);
  printf("mprotect %d\n", mprotect(page + 4096, 4096, PROT_READ));
  touch("unlocked", page), touch("its neighbour", page + 4096);
  map_again(page);
}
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
  if (count > 3) use_the_hole(heap, page, mutex);
  return advised || byte || unmapped;
}
