// A step that comes to need far memory late. Each argument is one deed. With -DLIBRARY it is the library that `load` opens.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/fsuid.h>
#include <sys/mman.h>
#include <sys/ptrace.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#define MIB (1L << 20)
#define IS(name) !strcmp(deed, name)
#define CROWD 8

static int is_far(void *block) { return (unsigned long)block >> 44 == 4; }

// Returns 1 if the block is far, and keeps what is written to it.
static long check(long *words, long bytes) {
  long is_right = is_far(words);
  for (long at = 0; at < bytes / 8; at += 512) words[at] = at;
  for (long at = 0; at < bytes / 8; at += 512) is_right &= ((volatile long *)words)[at] == at;
  return is_right;
}

static void *fill(void *mebibytes) { return (void *)check(malloc((long)mebibytes * MIB), (long)mebibytes * MIB); }

static long fill_on_a_thread(long mebibytes) {
  pthread_t thread;
  void *result;
  return !pthread_create(&thread, NULL, fill, (void *)mebibytes) && !pthread_join(thread, &result) && result;
}

#ifdef LIBRARY
// It has the dynamic linker's lock while the other thread starts the runtime.
__attribute__((constructor)) static void on_load(void) { printf("%ld far\n", fill_on_a_thread(120)); }
#else
__attribute__((always_inline)) static inline long bare(long number, long a, long b, long c, long d) {
  register long r10 asm("r10") = d, r8 asm("r8") = -1, r9 asm("r9") = 0;
  asm volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c), "r"(r10), "r"(r8), "r"(r9) : "rcx", "r11", "memory");
  return number;
}

static pthread_barrier_t together;
static volatile int is_over;

static void *fill_together(void *unused) {
  pthread_barrier_wait(&together);
  return fill((void *)16);
}

static void *wait_for_ever(void *unused) {
  for (;;) pause();
}

static void *outlive_main(void *main_thread) {
  pthread_join((pthread_t)main_thread, NULL);
  printf("%ld far\n", (long)fill((void *)120));
  return NULL;
}

static void *open_stream(void *unused) { return fopen("/dev/null", "r"); }

static void on_signal(int signal) {}

// Forks, maps, opens files and sets handlers until the end, and returns how often that has failed.
static void *keep_busy(void *unused) {
  long failures = 0;
  while (!is_over) {
    int status, child = fork();
    if (!child) _exit(!malloc(1000));
    failures += waitpid(child, &status, 0) != child || status;
    failures += munmap(mmap(NULL, 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 4096) != 0;
    failures += close(open("/dev/null", O_RDONLY)) != 0;
    failures += signal(SIGUSR1, on_signal) == SIG_ERR || raise(SIGUSR1);
  }
  return (void *)failures;
}

// These three go on until the end, and return how often a standard descriptor was not what they had made it.
static void *write_to_closed(void *unused) {
  long failures = 0;
  while (!is_over) failures += write(0, "line\n", 5) != -1 || errno != EBADF;
  return (void *)failures;
}

static void *reopen_input(void *unused) {
  long failures = 0;
  while (!is_over) failures += close(0) || open("/dev/null", O_RDONLY) != 0;
  return (void *)failures;
}

static void *replace_input(void *unused) {
  long failures = 0;
  while (fcntl(0, F_GETFD) < 0 && !is_over) {}
  failures += dup2(1, 0) != 0;
  while (!is_over) sched_yield();
  return (void *)(failures + (write(0, "", 0) != 0));
}

static void fill_beside(void *(*routine)(void *)) {
  pthread_t thread;
  void *failures;
  pthread_create(&thread, NULL, routine, NULL);
  usleep(10000);
  long far = (long)fill((void *)24);
  is_over = 1;
  printf("%d far\n", far && !pthread_join(thread, &failures) && !failures);
}

static void *fill_in_the_background(void *deed) {
  struct sched_param none = {0};
  struct { unsigned size, policy; long rest[5]; } idle = {sizeof idle, SCHED_IDLE};
  int failed = IS("nice")                    ? nice(19) < 0
               : IS("setpriority")           ? setpriority(PRIO_PROCESS, gettid(), 19)
               : IS("sched_setscheduler")    ? sched_setscheduler(0, SCHED_IDLE, &none)
               : IS("pthread_setschedparam") ? pthread_setschedparam(pthread_self(), SCHED_IDLE, &none)
                                             : syscall(SYS_sched_setattr, 0, &idle, 0);
  return failed ? NULL : fill((void *)24);
}

// Counts the threads, the runtime's among them, whose priority is not the caller's.
static int threads_of_another_priority(void) {
  char entries[8192];
  int folder = open("/proc/self/task", O_RDONLY), count = 0;
  for (long bytes; (bytes = bare(SYS_getdents64, folder, (long)entries, sizeof entries, 0)) > 0;) {
    for (char *at = entries; at < entries + bytes; at += ((struct dirent64 *)at)->d_reclen) {
      int thread = atoi(((struct dirent64 *)at)->d_name);
      int niceness = getpriority(PRIO_PROCESS, thread), policy = sched_getscheduler(thread);
      count += policy >= 0 && (policy != sched_getscheduler(0) || niceness != getpriority(PRIO_PROCESS, 0));
    }
  }
  return count;
}

static long threads_in_kernel(void) {
  char text[4096] = "";
  long file = bare(SYS_open, (long)"/proc/self/status", O_RDONLY, 0, 0);
  bare(SYS_read, file, (long)text, sizeof text - 1, 0);
  close(file);
  return atol(strstr(text, "Threads:") + 8);
}

static int processors_of(int thread) {
  cpu_set_t set;
  return sched_getaffinity(thread, sizeof set, &set) ? 0 : CPU_COUNT(&set);
}

int main(int count, char **deeds) {
  setvbuf(stdout, NULL, _IONBF, 0);
  pthread_t threads[CROWD];
  void *result;
  for (int i = 1; i < count; i++) {
    char *deed = deeds[i];
    if (IS("fill")) {
      printf("%ld far\n", (long)fill((void *)120));
    } else if (IS("fill_on_a_thread")) {
      printf("%ld far\n", fill_on_a_thread(120));
    } else if (IS("fill_in_a_crowd")) {
      long far = 1;
      pthread_barrier_init(&together, NULL, CROWD);
      for (int at = 0; at < CROWD; at++) pthread_create(&threads[at], NULL, fill_together, NULL);
      for (int at = 0; at < CROWD; at++) far &= !pthread_join(threads[at], &result) && result;
      printf("%ld far\n", far);
    } else if (IS("fill_beside_a_busy_thread")) {
      fill_beside(keep_busy);
    } else if (IS("fill_beside_a_writer")) {
      fill_beside(write_to_closed);
    } else if (IS("fill_beside_reopening")) {
      fill_beside(reopen_input);
    } else if (IS("fill_beside_replacing")) {
      fill_beside(replace_input);
    } else if (IS("close_input")) {
      close(0);
    } else if (IS("lower")) {
      setpriority(PRIO_PROCESS, 0, 19);
    } else if (IS("fill_in_the_background")) {
      if (pthread_create(threads, NULL, fill_in_the_background, deeds[++i]) || pthread_join(threads[0], &result)) return 3;
      // That thread itself may linger for a moment.
      printf("%d far\n", result && threads_of_another_priority() <= 1);
    } else if (IS("fill_after_main")) {
      pthread_create(threads, NULL, outlive_main, (void *)pthread_self());
      pthread_exit(NULL);
    } else if (IS("map_bare")) {
      long start = bare(SYS_mmap, 0, 120 * MIB, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS);
      printf("%ld far\n", check((long *)start, 120 * MIB));
    } else if (IS("load")) {
      if (!dlopen(deeds[++i], RTLD_NOW)) return 3;
    } else if (IS("thread")) {
      pthread_create(threads, NULL, wait_for_ever, NULL);
    } else if (IS("fork")) {
      int status;
      if (fork()) return wait(&status) < 0 || status;
    } else if (IS("traced")) {
      int status, child = fork();
      deeds[i] = deeds[0];
      if (!child) return ptrace(PTRACE_TRACEME, 0, 0, 0) || execv(deeds[i], deeds + i);
      while (waitpid(child, &status, 0) == child && WIFSTOPPED(status)) {
        ptrace(PTRACE_CONT, child, 0, WSTOPSIG(status) == SIGTRAP ? 0 : WSTOPSIG(status));
      }
      return status != 0;
    } else if (IS("stream_on_a_thread")) {
      if (pthread_create(threads, NULL, open_stream, NULL) || pthread_join(threads[0], &result) || !result) return 3;
    } else if (IS("count")) {
      printf("%ld threads\n", threads_in_kernel());
    } else if (IS("close_all")) {
      bare(SYS_close_range, 3, -1, 0, 0);
    } else if (IS("open_all")) {
      struct rlimit limit;
      getrlimit(RLIMIT_NOFILE, &limit);
      limit.rlim_cur = 50;
      setrlimit(RLIMIT_NOFILE, &limit);
      while (dup(1) >= 0) {}
    } else if (IS("no_more_threads")) {
      if (setrlimit(RLIMIT_NPROC, &(struct rlimit){1, 1})) return 3;
    } else if (IS("limit_bare")) {
      if (bare(SYS_setrlimit, RLIMIT_AS, (long)&(struct rlimit){1000 * MIB, 1000 * MIB}, 0, 0)) return 3;
    } else if (IS("nobody")) {
      if (setgid(65534) || setuid(65534)) return 3;
    } else if (IS("files_as_nobody")) {
      setfsgid(65534);
      setfsuid(65534);
    } else if (IS("chroot")) {
      if (chroot("/usr")) return 3;
    } else if (IS("bind")) {
      cpu_set_t set;
      CPU_ZERO(&set);
      CPU_SET(sched_getcpu(), &set);
      if (sched_setaffinity(0, sizeof set, &set)) return 3;
    } else if (IS("processors")) {
      printf("bound to %d\n", processors_of(0));
    } else if (IS("wait")) {
      printf("pid %d\n", getpid());
      getchar();
    } else {
      return 2;
    }
  }
}
#endif
