// p WAY CHILDREN: starts so many forked children, each with a limit on addresses, and prints how many of their next programs lack it.
//
//   bare  the child limits itself, and makes its exec by a bare instruction
//   raw   it is limited during an exec through `syscall`
//   full  it is limited during an exec, and has no free descriptor
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

static const struct rlimit LIMIT = {4L << 30, 4L << 30};

static void start(char *path, const char *way, volatile int *is_starting) {
  char *words[] = {path, "check", NULL}, *variables[] = {"FARSIDE_CHILDREN=local", NULL};
  long number = SYS_execve;
  if (!strcmp(way, "bare")) setrlimit(RLIMIT_AS, &LIMIT);
  if (!strcmp(way, "full"))
    for (setrlimit(RLIMIT_NOFILE, &(struct rlimit){16, 16}); open("/dev/null", O_CLOEXEC) >= 0;) {}
  *is_starting = 1;
  if (!strcmp(way, "bare")) __asm__ volatile("syscall" : "+a"(number) : "D"(path), "S"(words), "d"(variables) : "rcx", "r11", "memory");
  if (!strcmp(way, "raw")) syscall(number, path, words, variables);
  if (!strcmp(way, "full")) execve(path, words, variables);
}

int main(int count, char **words) {
  struct rlimit own;
  if (!strcmp(words[1], "check")) return getchar(), getrlimit(RLIMIT_AS, &own) || own.rlim_cur != LIMIT.rlim_cur;
  volatile int *is_starting = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  int lost = 0;
  for (int round = 0; round < atoi(words[2]); round++) {
    *is_starting = 0;
    int go[2], status, child = pipe2(go, O_CLOEXEC) ?: fork();
    if (!child) dup2(go[0], 0), start(words[0], words[1], is_starting), _exit(2);
    while (!*is_starting) {}
    for (int spins = round * 200; spins--;) *is_starting = 1;
    if (strcmp(words[1], "bare")) prlimit(child, RLIMIT_AS, &LIMIT, NULL);
    close(go[0]), close(go[1]);
    lost += wait(&status) < 0 || status;
  }
  printf("%d\n", lost);
}
