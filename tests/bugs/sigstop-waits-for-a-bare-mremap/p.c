// Its child stops it 50 times while a thread resizes a mapping by a bare instruction, and gives each stop half a second.
#define _GNU_SOURCE
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

static volatile pid_t resizer;

static int is_stopped(pid_t process) {
  char text[512];
  sprintf(text, "/proc/%d/task/%d/stat", process, resizer);
  FILE *stat = fopen(text, "r");
  int is_so = fgets(text, sizeof text, stat) && strstr(text, ") T");
  return fclose(stat), is_so;
}

static void *keep_resizing(void *unused) {
  long bytes = 1 << 20, start = (long)mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  for (resizer = gettid();; bytes ^= 5 << 20) {
    register long flags __asm__("r10") = MREMAP_MAYMOVE;
    __asm__ volatile("syscall" : "=a"(start) : "a"(SYS_mremap), "D"(start), "S"(bytes), "d"(bytes ^ 5 << 20), "r"(flags) : "rcx", "r11", "memory");
  }
}

int main(void) {
  pid_t job = getpid();
  for (pthread_create(&(pthread_t){0}, NULL, keep_resizing, NULL); !resizer;) usleep(1000);
  if (fork()) return wait(NULL) < 0;
  int waits = 0;
  for (int stop = 0; stop < 50 && waits < 500; stop++) {
    usleep(10000), kill(job, SIGSTOP);
    for (waits = 0; waits < 500 && !is_stopped(job); waits++) usleep(1000);
    kill(job, SIGCONT);
  }
  puts(waits < 500 ? "stopped" : "not stopped");
}
