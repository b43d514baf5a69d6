// limit_at_exec CASE: a limit on addresses meets an exec.
//
//   race       limits 1,000 children, each at another moment while it starts a local program
//   race_raw   the same through `syscall`
//   race_full  the same without a free descriptor
//   race_bare  the same by a bare instruction, or through the C library if that is refused
//   bare       limits itself, and starts a program by a bare instruction
//   early      limits a child after its exec, and before its runtime starts
//   spawn      limits 300 steps, each at another moment while its runtime starts, or while it wakes for far memory
//   raw        limits itself, and starts a program through `syscall`
//   too_long   sets a hard limit, fails to start a local program with too long an argument, and maps a page
//   busy_file  the same with a soft limit, and a program that is open for writing
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/ptrace.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

static const struct rlimit LIMIT = {4L << 30, 4L << 30};
static const char SELF[] = "/proc/self/exe";

static void start_locally(const char *path, char *word) {
  execve(path, (char *[]){"limit_at_exec", word, NULL}, (char *[]){"FARSIDE_CHILDREN=local", NULL});
}

// Runs in the child, once its input has ended.
static int lacks_the_limit(void) {
  struct rlimit own;
  getchar();
  getrlimit(RLIMIT_AS, &own);
  return own.rlim_cur != LIMIT.rlim_cur || own.rlim_max != LIMIT.rlim_max;
}

static int has_child_failed(void) {
  int status;
  return wait(&status) < 0 || status;
}

static long start_bare(char **variables) {
  long result = SYS_execve;
  char *words[] = {"limit_at_exec", "check", NULL};
  __asm__ volatile("syscall" : "+a"(result) : "D"(SELF), "S"(words), "d"(variables) : "rcx", "r11", "memory");
  return result;
}

static void start_in_a_race(const char *name, volatile int *is_starting) {
  if (!strcmp(name, "race_full"))
    for (setrlimit(RLIMIT_NOFILE, &(struct rlimit){16, 16}); open("/dev/null", O_CLOEXEC) >= 0;) {}
  *is_starting = 1;
  if (!strcmp(name, "race_bare") && start_bare((char *[]){"FARSIDE_CHILDREN=local", NULL}) != -EPERM) return;
  if (strcmp(name, "race_raw")) return start_locally(SELF, "check");
  syscall(SYS_execve, SELF, (char *[]){"limit_at_exec", "check", NULL}, (char *[]){"FARSIDE_CHILDREN=local", NULL});
}

static int is_lost_in_a_race(const char *name, int spins, volatile int *is_starting) {
  int go[2], child = pipe(go) ?: fork();
  if (!child) dup2(go[0], 0), close(go[1]), start_in_a_race(name, is_starting), _exit(2);
  while (!*is_starting) {}
  while (spins--) *is_starting = 0;
  prlimit(child, RLIMIT_AS, &LIMIT, NULL);
  close(go[0]), close(go[1]);
  return has_child_failed();
}

// A traced child stops at the end of its exec.
static int is_lost_early(void) {
  int status, child = fork();
  if (!child) close(0), ptrace(PTRACE_TRACEME, 0, 0, 0), execl(SELF, "limit_at_exec", "check", NULL), _exit(2);
  while (wait(&status) == child && WIFSTOPPED(status) && WSTOPSIG(status) != SIGTRAP) ptrace(PTRACE_CONT, child, 0, WSTOPSIG(status));
  return prlimit(child, RLIMIT_AS, &LIMIT, NULL) || ptrace(PTRACE_DETACH, child, 0, 0) || has_child_failed();
}

static int is_lost_after_a_spawn(int round) {
  int go[2], child;
  posix_spawn_file_actions_t actions;
  if (pipe2(go, O_CLOEXEC) || posix_spawn_file_actions_init(&actions) || posix_spawn_file_actions_adddup2(&actions, go[0], 0)) return 1;
  if (posix_spawn(&child, SELF, &actions, NULL, (char *[]){"limit_at_exec", round % 4 ? "map" : "grow", NULL}, environ)) return 1;
  usleep(round * 50);
  prlimit(child, RLIMIT_AS, &LIMIT, NULL);
  close(go[0]), close(go[1]);
  return has_child_failed();
}

static int cannot_map_under_the_limit(size_t heap_bytes) {
  void *volatile heap = malloc(heap_bytes);
  return !heap || lacks_the_limit() || mmap(NULL, 4096, PROT_READ, MAP_SHARED | MAP_ANONYMOUS, -1, 0) == MAP_FAILED;
}

static int is_lost_by_a_raw_exec(void) {
  if (fork()) return has_child_failed();
  close(0);
  setrlimit(RLIMIT_AS, &LIMIT);
  _exit(syscall(SYS_execve, SELF, (char *[]){"limit_at_exec", "check", NULL}, environ));
}

static int start_by_a_bare_exec(void) {
  if (fork()) return has_child_failed();
  close(0);
  setrlimit(RLIMIT_AS, &LIMIT);
  return dprintf(1, "%s\n", strerrorname_np(-start_bare(environ))) < 0;
}

static int map_after_a_failed_exec(int is_too_long) {
  static char too_long[1 << 20];
  char copy[] = "copy.XXXXXX";
  if (is_too_long) {
    setrlimit(RLIMIT_AS, &LIMIT);
    start_locally(SELF, memset(too_long, 'x', sizeof too_long - 1));
    if (errno != E2BIG) return 2;
  } else {
    sendfile(mkstemp(copy), open(SELF, O_RDONLY), NULL, 1 << 30);
    chmod(copy, 0700);
    setrlimit(RLIMIT_AS, &(struct rlimit){LIMIT.rlim_cur, RLIM_INFINITY});
    start_locally(copy, "check");
    if (errno != ETXTBSY || unlink(copy)) return 2;
  }
  dprintf(1, mmap(NULL, 4096, PROT_READ, MAP_SHARED | MAP_ANONYMOUS, -1, 0) == MAP_FAILED ? "refused\n" : "mapped\n");
  return 0;
}

int main(int count, char **words) {
  const char *name = words[1];
  if (!strcmp(name, "check")) return lacks_the_limit();
  if (!strcmp(name, "map") || !strcmp(name, "grow")) return cannot_map_under_the_limit(*name == 'g' ? 16 << 20 : 1);
  if (!strcmp(name, "spawn")) {
    int lost = 0;
    for (int round = 0; round < 300; round++) lost += is_lost_after_a_spawn(round);
    return printf("%d of 300 limits were lost\n", lost) < 0;
  }
  if (!strcmp(name, "early")) return printf("%d of 1 limits were lost\n", is_lost_early()) < 0;
  if (!strcmp(name, "raw")) return printf("%d of 1 limits were lost\n", is_lost_by_a_raw_exec()) < 0;
  if (!strcmp(name, "bare")) return start_by_a_bare_exec();
  if (strncmp(name, "race", 4)) return fork() ? has_child_failed() : map_after_a_failed_exec(!strcmp(name, "too_long"));
  int lost = 0, *is_starting = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  int spins = !strcmp(name, "race") ? 100 : !strcmp(name, "race_bare") ? 2000 : 200;
  for (int round = 1; round <= 1000; round++) lost += is_lost_in_a_race(name, round * spins, is_starting);
  printf("%d of 1000 limits were lost\n", lost);
}
