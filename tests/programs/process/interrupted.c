// Calls that the gate has rules for, among signals.
//
//   interrupted timer LIBRARY   counts those that fail under a timer whose handler lacks SA_RESTART
//   interrupted rarer           the same for rarer calls, which are mended only in a job; and counts those that should fail and do not
//   interrupted static          the same for large mappings and for exits, which a static build makes by its own instructions
//   interrupted locking         makes them on a second thread, until its standard input ends
//   interrupted bare            the same with bare instructions on two threads, and with a handler for SIGCONT
//   interrupted remapping       the same with `mremap` too, which the handlers of SIGCONT and SIGUSR1 also make
//   interrupted warned          handles every signal, and makes one when its standard input ends
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

static char *block, *page;

static void ignore(int signal) {}

static int count_failures(void) {
  struct rlimit limit;
  getrlimit(RLIMIT_NOFILE, &limit);
  return !!mlock(block, 1) + !!munlock(block, 1) + !!mlock2(block, 1, 0) + !!munlockall() + !!mprotect(page, 1, PROT_NONE) +
         !!setrlimit(RLIMIT_NOFILE, &limit);
}

#define IS_INTERRUPTED(call) ((call) < 0 && errno == EINTR && puts(#call))

static long count_rarer_failures(void) {
  int ends[2], unconnected = socket(AF_INET, SOCK_STREAM, 0);
  struct iovec piece = {block, 1};
  struct mmsghdr message = {{.msg_iov = &piece, 1}};
  long failures = pipe(ends), flags = MSG_ZEROCOPY | MSG_NOSIGNAL;
  for (int i = 0; i < 1000; i++) {
    failures += IS_INTERRUPTED(open("/no/such/file", O_DIRECT)) + IS_INTERRUPTED(openat(-1, "file", O_DIRECT)) +
                IS_INTERRUPTED(fcntl(-1, F_SETFL, O_DIRECT)) + IS_INTERRUPTED(ioctl(-1, 0x3b71, 0)) + IS_INTERRUPTED(prctl(PR_SET_SECCOMP, 9)) +
                IS_INTERRUPTED(process_madvise(-1, &piece, 1, MADV_COLD, 0)) + IS_INTERRUPTED(send(unconnected, block, 1, flags)) +
                IS_INTERRUPTED(sendmsg(unconnected, &message.msg_hdr, flags)) + IS_INTERRUPTED(sendmmsg(unconnected, &message, 1, flags));
    failures += vmsplice(ends[1], &piece, 1, 0) != 1 || read(ends[0], &(char){0}, 1) != 1;
  }
  // This one would wait for ever.
  return failures + (vmsplice(ends[0], &piece, 1, 0) >= 0 || errno != EINTR);
}

static void *keep_calling(void *unused) {
  for (;;) count_failures();
}

static long bare(long number, void *address, long bytes, long third, long flags) {
  register long r10 __asm__("r10") = flags, r8 __asm__("r8") = -1, r9 __asm__("r9") = 0;
  __asm__ volatile("syscall" : "+a"(number) : "D"(address), "S"(bytes), "d"(third), "r"(r10), "r"(r8), "r"(r9) : "rcx", "r11", "memory");
  return number;
}

// An `exit_group` that has failed leaves this thread to say so.
static void *outlive(void *main_thread) {
  pthread_join((pthread_t)main_thread, NULL);
  _exit(1);
}

static long count_static_failures(void) {
  long failures = 0;
  for (int i = 0; i < 10000; i++) {
    void *start = mmap(NULL, 1 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (start == MAP_FAILED) failures++;
    else munmap(start, 1 << 20);
  }
  setitimer(ITIMER_REAL, &(struct itimerval){0}, NULL);
  for (int i = 0, status; i < 200; i++) {
    if (!fork()) {
      pthread_create(&(pthread_t){0}, NULL, outlive, (void *)pthread_self());
      setitimer(ITIMER_REAL, &(struct itimerval){{0, 50}, {0, 1 + i % 50}}, NULL);
      _exit(0);
    }
    failures += wait(&status) < 0 || status != 0;
  }
  return failures;
}

static int remaps;

// A call that took effect twice would fail, or would take away another thread's mapping.
static void map_once(char mark) {
  long bytes = 1 << 20;
  volatile char *start = (char *)bare(SYS_mmap, 0, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS);
  if ((*start)++ || bare(SYS_madvise, (char *)start, 1, MADV_DONTNEED, 0) || *start) abort();
  *start = mark;
  if (remaps) start = (char *)bare(SYS_mremap, (char *)start, bytes, 4 * bytes, MREMAP_MAYMOVE), bytes *= 4;
  if ((long)start < 0 || *start != mark || bare(SYS_munmap, (char *)start, bytes, 0, 0)) abort();
}

static void map_in_handler(int signal) { map_once(2); }

static void *keep_mapping(void *unused) {
  for (;;) map_once(1);
}

int main(int argc, char **argv) {
  block = malloc(16 << 20), page = mmap(NULL, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  long failures = 0;
  int is_rarer = strcmp(argv[1], "rarer") == 0;
  int is_static = strcmp(argv[1], "static") == 0;
  if (is_rarer || is_static || strcmp(argv[1], "timer") == 0) {
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore}, NULL);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 500}, {0, 500}}, NULL);
    if (is_rarer) failures = count_rarer_failures();
    else if (is_static) failures = count_static_failures();
    else for (int i = 0; i < 2000; i++) {
      void *library = dlopen(argv[2], RTLD_NOW);
      failures += count_failures() + (!library || dlclose(library));
    }
  } else {
    if (strcmp(argv[1], "locking") == 0) pthread_create(&(pthread_t){0}, NULL, keep_calling, NULL);
    else if ((remaps = strcmp(argv[1], "remapping") == 0) || strcmp(argv[1], "bare") == 0) {
      signal(SIGCONT, remaps ? map_in_handler : ignore), signal(SIGUSR1, map_in_handler);
      for (int i = 0; i < 2; i++) pthread_create(&(pthread_t){0}, NULL, keep_mapping, NULL);
      sigset_t all;
      if (remaps) sigfillset(&all), pthread_sigmask(SIG_BLOCK, &all, NULL);
    } else for (int number = 1; number <= SIGRTMAX; number++) signal(number, ignore);
    puts("ready"), fflush(stdout), getchar();
    failures = SYS_mprotect;
    __asm__ volatile("syscall" : "+a"(failures) : "D"(page), "S"(1L), "d"((long)PROT_NONE) : "rcx", "r11", "memory");
  }
  printf("%ld failures\n", failures), fflush(stdout);
  _exit(0);
}
