// Calls each function that the runtime stands in for, with good and bad arguments, and prints what comes of it: the result, errno,
// and whether a pending `dlerror` and a pending cancellation are still pending. It does so in a constructor, in main, in a thread,
// in a signal's handler, and in a forked child. Nothing that it prints depends on addresses.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <fenv.h>
#include <malloc.h>
#include <pthread.h>
#include <sched.h>
#include <setjmp.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/shm.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <ucontext.h>
#include <unistd.h>

#pragma clang diagnostic ignored "-Weverything"

enum { PAGE = 4096, MIB = 1 << 20, RW = PROT_READ | PROT_WRITE, ANONYMOUS = MAP_PRIVATE | MAP_ANONYMOUS, UNTOUCHED = 1234 };
#define BAD ((void *)8)
#define MOST SIZE_MAX

sighandler_t bsd_signal(int, sighandler_t);

static void before(void) { dlsym(RTLD_DEFAULT, "no such symbol"), errno = UNTOUCHED; }

static void after(const char *call, long result) {
  int error = errno, has_dlerror = !!dlerror();
  sigset_t blocked = {0};
  pthread_sigmask(SIG_BLOCK, NULL, &blocked);
  dprintf(1, "%s: %ld, errno %d, dlerror %d, mask %lx\n", call, result, error, has_dlerror, blocked.__val[0]);
}

#define SHOW(call) (before(), after(#call, (long)(call)))
// For a result that is an address. It leaves that in `p`.
#define GIVES(call) (before(), p = (void *)(call), after(#call, p == MAP_FAILED ? -1 : !!p))
#define DOES(call) (before(), (call), after(#call, 0))

static void allocation(void) {
  char *p;
  void *out = BAD;
  for (size_t bytes = 0; bytes < 64 * MIB; bytes = bytes * 100 + 30) {
    GIVES(malloc(bytes)), SHOW(malloc_usable_size(p) >= bytes), GIVES(realloc(p, bytes + 999));
    char *kept = p;
    GIVES(realloc(kept, MOST)), GIVES(reallocarray(kept, MOST, 2)), GIVES(realloc(kept, 0));
    GIVES(calloc(bytes, 1)), DOES(free(p)), GIVES(valloc(bytes)), SHOW((size_t)p % PAGE), DOES(free(p));
    GIVES(pvalloc(bytes)), SHOW((size_t)p % PAGE), DOES(free(p));
    GIVES(memalign(48, bytes)), SHOW((size_t)p % 64), DOES(free(p)), GIVES(memalign(0, bytes)), DOES(free(p));
    GIVES(aligned_alloc(4 * MIB, bytes)), SHOW((size_t)p % (4 * MIB)), DOES(free(p));
    GIVES(aligned_alloc(24, bytes)), DOES(free(p)), GIVES(aligned_alloc(0, bytes)), DOES(free(p));
    SHOW(posix_memalign(&out, 8, bytes)), DOES(free(out)), out = BAD;
  }
  GIVES(malloc(MOST)), GIVES(malloc(MOST / 2)), GIVES(calloc(MOST, 2)), GIVES(calloc(0, MOST)), GIVES(realloc(NULL, 0));
  GIVES(valloc(MOST)), GIVES(pvalloc(MOST)), GIVES(memalign(MOST, 1)), GIVES(memalign(MOST / 2 + 1, 1)), GIVES(memalign(64, MOST));
  SHOW(posix_memalign(&out, 4, 1)), SHOW(posix_memalign(&out, 0, 1)), SHOW(posix_memalign(&out, 24, 1));
  SHOW(posix_memalign(&out, 64, MOST)), SHOW(out == BAD), DOES(free(NULL)), SHOW(malloc_usable_size(NULL));
  DOES(malloc_trim(0)), DOES(mallinfo()), DOES(mallinfo2()), SHOW(mallopt(M_TOP_PAD, PAGE)), SHOW(mallopt(M_MXFAST, MIB));
  SHOW(malloc_info(1, stdout));
  GIVES(sbrk(0));
  char *end = p;
  SHOW(sbrk(PAGE) == end), SHOW(brk(end)), SHOW(sbrk(0) == end), GIVES(sbrk(1L << 50)), GIVES(sbrk(-(1L << 50))), SHOW(brk((void *)(1L << 50)));
}

static void mappings(size_t bytes) {
  char *p;
  GIVES(mmap(0, 0, RW, ANONYMOUS, -1, 0)), GIVES(mmap(0, MOST, RW, ANONYMOUS, -1, 0)), GIVES(mmap(0, 1L << 50, PROT_NONE, ANONYMOUS, -1, 0));
  GIVES(mmap(0, bytes, RW, MAP_ANONYMOUS, -1, 0)), GIVES(mmap(0, bytes, RW, ANONYMOUS, -1, 1)), GIVES(mmap(0, bytes, RW, MAP_PRIVATE, -1, 0));
  GIVES(mmap64(0, bytes, RW, ANONYMOUS, 99, PAGE));
  char *m = p;
  *m = 7;
  GIVES(mmap(m, bytes, RW, ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0)), GIVES(mmap(m + 1, PAGE, RW, ANONYMOUS | MAP_FIXED, -1, 0));
  GIVES(mmap(m, PAGE, RW, ANONYMOUS | MAP_FIXED, -1, 1)), GIVES(mmap(m, PAGE, RW, MAP_PRIVATE | MAP_FIXED, -1, 0));
  GIVES(mmap(m, 0, RW, ANONYMOUS | MAP_FIXED, -1, 0)), GIVES(mmap(m, bytes, RW, ANONYMOUS | MAP_NONBLOCK | MAP_DENYWRITE, -1, 0));
  SHOW(p != m && *m == 7), SHOW(munmap(p, bytes));
  SHOW(munmap(m + 1, PAGE)), SHOW(munmap(m, 0)), SHOW(munmap(m, MOST)), SHOW(munmap(m, 1L << 50)), SHOW(munmap(0, PAGE));
  SHOW(mprotect(m + 1, PAGE, RW)), SHOW(mprotect(m, 0, PROT_NONE)), SHOW(mprotect(m, PAGE, 0x1000)), SHOW(mprotect(m, MOST, RW));
  SHOW(mprotect(m, 1, PROT_READ)), SHOW(pkey_mprotect(m, 1, RW, -1)), SHOW(pkey_mprotect(m, 1, RW, 99)), SHOW(mprotect(m, 1, RW | 8));
  SHOW(madvise(m + 1, PAGE, MADV_DONTNEED)), SHOW(madvise(m, 0, MADV_DONTNEED)), SHOW(madvise(m, PAGE, 9999)), SHOW(madvise(m, MOST, MADV_NORMAL));
  SHOW(madvise(m, 0, 9999)), SHOW(madvise(m, PAGE, MADV_REMOVE)), SHOW(madvise(m, PAGE, MADV_WILLNEED)), SHOW(*m);
  SHOW(mlock(m + 1, 1)), SHOW(madvise(m, PAGE, MADV_DONTNEED)), SHOW(munlock(m, 1)), SHOW(mlock(m, 0)), SHOW(munlock(m, 0));
  SHOW(mlock2(m, 1, 99)), SHOW(mlock2(m, 1, MLOCK_ONFAULT)), SHOW(munlockall()), SHOW(mlockall(0)), SHOW(mlock(0, 1)), SHOW(*m);
  GIVES(mremap(m + 1, PAGE, PAGE, 0)), GIVES(mremap(m, PAGE, 0, 0)), GIVES(mremap(m, PAGE, PAGE, 99)), GIVES(mremap(m, 0, PAGE, MREMAP_MAYMOVE));
  GIVES(mremap(m, PAGE, 2 * PAGE, 0)), GIVES(mremap(m, PAGE, PAGE, MREMAP_FIXED, m)), GIVES(mremap(m, bytes, MOST, MREMAP_MAYMOVE));
  GIVES(mremap(m, bytes, 4 * bytes, MREMAP_MAYMOVE)), m = p, GIVES(mremap(m, 4 * bytes, bytes, 0)), SHOW(*m);
  SHOW(munmap(m, bytes)), SHOW(munmap(m, bytes));
  GIVES(shmat(-1, 0, 0)), GIVES(shmat(-1, m, SHM_REMAP));
}

static void limits_and_descriptors(void) {
  struct rlimit limit, old;
  getrlimit(RLIMIT_NOFILE, &limit);
  SHOW(setrlimit(RLIMIT_NOFILE, &limit)), SHOW(setrlimit(RLIMIT_NOFILE, BAD)), SHOW(setrlimit(99, &limit));
  SHOW(setrlimit(RLIMIT_NOFILE, &(struct rlimit){2, 1})), SHOW(setrlimit(RLIMIT_AS, &(struct rlimit){2, 1}));
  SHOW(prlimit(0, RLIMIT_NOFILE, &limit, &old)), SHOW(prlimit(0, RLIMIT_NOFILE, 0, BAD)), SHOW(prlimit(-5, RLIMIT_NOFILE, &limit, 0));
  SHOW(close(-1)), SHOW(close(99)), SHOW(dup2(99, 98)), SHOW(dup2(1, -1)), SHOW(dup2(1, 1)), SHOW(dup2(1, 99)), SHOW(close(99));
  SHOW(dup3(1, 1, 0)), SHOW(dup3(1, 99, 1)), SHOW(dup3(1, 99, O_CLOEXEC)), SHOW(fcntl(99, F_GETFD));
  SHOW(close_range(99, 98, 0)), SHOW(close_range(99, 99, 64)), SHOW(close_range(90, ~0U, CLOSE_RANGE_CLOEXEC)), SHOW(fcntl(99, F_GETFD));
  DOES(closefrom(90)), SHOW(fcntl(99, F_GETFD)), SHOW(close_range(90, ~0U, 0));
  // These are the runtime's.
  long open_ones = 0;
  for (int descriptor = 100; descriptor < 4200; descriptor++) open_ones += dup2(descriptor, 99) >= 0 || dup3(descriptor, 99, 0) >= 0 || !close(descriptor);
  SHOW(open_ones);
  SHOW(syscall(-1)), SHOW(syscall(9999)), SHOW(syscall(SYS_getpid) == getpid()), SHOW(syscall(SYS_close, 99)), SHOW(syscall(SYS_munmap, 1, 1));
  SHOW(syscall(SYS_rt_sigaction, SIGUSR2, BAD, 0, 8)), SHOW(syscall(SYS_rt_sigaction, SIGUSR2, 0, BAD, 8)), SHOW(syscall(SYS_rt_sigaction, SIGUSR2, 0, 0, 7));
  SHOW(syscall(SYS_rt_sigaction, 99, 0, 0, 8)), SHOW(syscall(SYS_clone3, BAD, 88)), SHOW(syscall(SYS_openat2, AT_FDCWD, BAD, BAD, 24));
}

static void streams(void) {
  FILE *p;
  GIVES(fopen("/no/such/file", "r")), GIVES(fopen64("/dev/null", "?")), GIVES(fopen("/dev/null", "r")), SHOW(fileno(p)), fclose(p);
  GIVES(fdopen(99, "r")), GIVES(fdopen(dup(1), "w")), fclose(p), GIVES(tmpfile()), SHOW(fileno(p)), fclose(p);
  GIVES(fmemopen(0, 9, "w+")), fclose(p), GIVES(fmemopen(0, MOST, "w+")), GIVES(fopencookie(0, "r", (cookie_io_functions_t){0})), fclose(p);
  GIVES(popen("true", "?")), GIVES(popen("exit 3", "r")), SHOW(pclose(p));
}

static void ignore(int signal) {}

static void show_action(int signal) {
  struct sigaction action = {0};
  SHOW(sigaction(signal, 0, &action));
  dprintf(1, "signal %d: %ld %x %lx\n", signal, action.sa_handler == ignore ? -1 : (long)action.sa_handler, action.sa_flags, action.sa_mask.__val[0]);
}

static void signals(void) {
  for (int signal = -1; signal < 66; signal++)
    if (signal != SIGUSR1) show_action(signal);
  sighandler_t (*setters[])(int, sighandler_t) = {signal, bsd_signal, ssignal, sysv_signal, __sysv_signal, sigset};
  for (int i = 0; i < 6; i++)
    for (int *number = (int[]){SIGUSR2, SIGFPE, SIGRTMIN, SIGKILL, 32, 0, 99, -1}; *number >= 0; number++) {
      sighandler_t old;
      SHOW(old = setters[i](*number, ignore)), show_action(*number);
      if (old != SIG_ERR) SHOW(raise(*number)), show_action(*number);
      SHOW(setters[i](*number, SIG_IGN) == ignore), SHOW(setters[i](*number, SIG_DFL)), show_action(*number);
    }
  SHOW(signal(SIGUSR2, SIG_ERR)), SHOW(signal(SIGUSR2, ignore)), SHOW(sigset(SIGUSR2, SIG_HOLD) == ignore), SHOW(sigset(SIGUSR2, ignore));
  SHOW(siginterrupt(SIGUSR2, 1)), show_action(SIGUSR2), SHOW(system("exit 2")), show_action(SIGINT), SHOW(siginterrupt(SIGUSR2, 0));
  struct sigaction both = {.sa_handler = SIG_DFL, .sa_flags = SA_RESETHAND | SA_NODEFER};
  SHOW(sigaction(SIGUSR2, &both, &both)), SHOW(both.sa_handler == ignore), show_action(SIGUSR2), SHOW(sigaction(SIGUSR2, 0, 0));
}

static void jumps(void) {
  static jmp_buf target;
  static ucontext_t context;
  static volatile int passes;
  int value;
  before();
  if (!(value = _setjmp(target))) _longjmp(target, 0);
  after("_longjmp", value), before();
  if (!(value = (setjmp)(target))) sighold(SIGUSR2), longjmp(target, 5);
  after("longjmp", value), before();
  if (!(value = sigsetjmp(target, 1))) sighold(SIGUSR2), siglongjmp(target, -1);
  after("siglongjmp", value), before(), passes = 0;
  if (!(value = getcontext(&context)) && !passes++) setcontext(&context);
  after("setcontext", value + passes);
}

static void *identity(void *argument) { return argument; }

static void threads(void) {
  pthread_t thread;
  pthread_attr_t attributes;
  pthread_mutexattr_t kind;
  pthread_key_t keys[40];
  struct timespec past = {0}, bad = {0, -1};
  int old;
  SHOW(pthread_create(&thread, 0, identity, 0)), SHOW(pthread_getattr_np(thread, &attributes)), pthread_join(thread, 0);
  pthread_attr_init(&attributes), pthread_attr_setstacksize(&attributes, 1L << 50), SHOW(pthread_create(&thread, &attributes, identity, 0));
  SHOW(pthread_setcanceltype(9, &old)), SHOW(pthread_setcanceltype(PTHREAD_CANCEL_ASYNCHRONOUS, &old)), SHOW(pthread_setcanceltype(old, 0));
  for (int i = 0; i < 40; i++) pthread_key_create(&keys[i], 0);
  SHOW(pthread_setspecific(keys[0], BAD)), SHOW(pthread_setspecific(keys[39], BAD)), SHOW(pthread_setspecific(999, BAD)), SHOW(pthread_setspecific(-1, 0));
  for (int i = 0; i < 40; i++) pthread_key_delete(keys[i]);
  pthread_mutex_t *mutex = malloc(4 * MIB);
  for (int i = 0; i < 8; i++) {
    pthread_mutexattr_init(&kind), pthread_mutexattr_settype(&kind, 1 + i / 4), pthread_mutexattr_setrobust(&kind, i & 1);
    pthread_mutexattr_setprotocol(&kind, i >> 1 & 1), pthread_mutex_init(mutex, &kind);
    SHOW(pthread_mutex_unlock(mutex)), SHOW(pthread_mutex_lock(mutex)), SHOW(pthread_mutex_lock(mutex)), SHOW(pthread_mutex_trylock(mutex));
    SHOW(pthread_mutex_timedlock(mutex, &past)), SHOW(pthread_mutex_clocklock(mutex, 99, &bad)), SHOW(pthread_mutex_clocklock(mutex, CLOCK_MONOTONIC, &past));
    for (int j = 0; j < 6; j++) SHOW(pthread_mutex_unlock(mutex));
  }
  free(mutex);
}

static int seven(void *unused) { return 7; }

static int status_of(pid_t child) {
  int status = -1;
  if (!child) _Exit(5);
  return waitpid(child, &status, __WALL), status;
}

static void processes(void) {
  static char stack[1 << 16];
  char *none[] = {"x", 0}, *top = stack + sizeof stack;
  SHOW(status_of(fork())), SHOW(status_of(_Fork())), SHOW(status_of(clone(seven, top, 0, 0))), SHOW(status_of(clone(seven, top, CLONE_VM, 0)));
  SHOW(clone(0, top, 0, 0)), SHOW(clone(seven, 0, 0, 0)), SHOW(clone(seven, top, CLONE_SIGHAND, 0)), SHOW(clone(seven, top, CLONE_THREAD, 0));
  for (char **name = (char *[]){"/no/such/file", "no such file", "", "/", "/etc/passwd", "/dev/null", 0}; *name; name++) {
    SHOW(execve(*name, none, none + 1)), SHOW(execv(*name, none)), SHOW(execvp(*name, none)), SHOW(execvpe(*name, none, 0));
    SHOW(execl(*name, "x", NULL)), SHOW(execlp(*name, "x", NULL)), SHOW(execle(*name, "1", "2", "3", "4", "5", "6", NULL, none));
    SHOW(execveat(AT_FDCWD, *name, none, none, 0)), SHOW(execveat(99, *name, none, none, AT_EMPTY_PATH));
  }
  SHOW(execve(0, none, none)), SHOW(execve(BAD, none, none)), SHOW(execve("/bin/true", BAD, none)), SHOW(execve("/bin/true", none, BAD));
  SHOW(execve("/bin/true", none, (char *[]){BAD, 0})), SHOW(execveat(AT_FDCWD, "/bin/true", none, none, 1));
  SHOW(fexecve(-1, none, none)), SHOW(fexecve(99, none, none)), SHOW(fexecve(1, 0, none));
}

static void compare(const char *where) {
  dprintf(1, "== %s\n", where);
  allocation(), mappings(16 * PAGE), mappings(4 * MIB), limits_and_descriptors(), streams(), signals(), jumps(), threads(), processes();
}

// Each step is tried with a cancellation pending, which it either acts on or leaves.
static void *try_step(void *step) {
  static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
  pthread_t thread;
  char *p, *none[] = {"x", 0};
  pthread_cancel(pthread_self());
  switch ((long)step) {
  case 0: free(realloc(memset(malloc(64 * MIB), 1, 64 * MIB), 80 * MIB)), malloc(MOST), malloc_trim(0); break;
  case 1: p = mmap(0, PAGE, RW, ANONYMOUS, -1, 0), p = mremap(p, PAGE, MIB, MREMAP_MAYMOVE), mlock(p, 1), mprotect(p, PAGE, 0), munmap(p, MIB); break;
  case 2: close(99); break;
  case 3: dup2(1, 99), dup3(1, 98, 0), close_range(98, 98, 0), closefrom(99); break;
  case 4: fopen("/dev/null", "r"); break;
  case 5: fopen("/dev/null", "rc"), fmemopen(0, 9, "w"), fdopen(1, "w"); break;
  case 6: signal(SIGUSR2, ignore), raise(SIGUSR2), signal(SIGFPE, ignore); break;
  case 7: pthread_mutex_lock(&mutex), pthread_mutex_unlock(&mutex), pthread_create(&thread, 0, identity, 0); break;
  case 8: pthread_setcanceltype(PTHREAD_CANCEL_ASYNCHRONOUS, 0); break;
  case 9: execv("/no/such/file", none), execvp("no such file", none), execv("/etc/passwd", none); break;
  case 10: fork() || (_exit(0), 0), _Fork() || (_exit(0), 0); break;
  case 11: syscall(SYS_close, 99), sbrk(PAGE), setrlimit(RLIMIT_CPU, &(struct rlimit){-1, -1}); break;
  }
  return 0;
}

// What a cancelled thread allocates as it unwinds is far too.
static void use_much_memory(void *unused) { free(memset(malloc(96 * MIB), 1, 96 * MIB)); }

static void *try_and_clean_up(void *step) {
  pthread_cleanup_push(use_much_memory, 0);
  try_step(step);
  pthread_cleanup_pop(0);
  return 0;
}

static void *in_a_thread(void *unused) { return compare("a thread"), NULL; }
static void in_a_handler(int signal) { compare("a handler"); }

__attribute__((constructor)) static void first(void) { dprintf(1, "at the start: errno %d, dlerror %d\n", errno, !!dlerror()), compare("a constructor"); }

int main(void) {
  pthread_t thread;
  void *result;
  use_much_memory(0), compare("main");
  pthread_create(&thread, 0, in_a_thread, 0), pthread_join(thread, 0);
  signal(SIGUSR1, in_a_handler), raise(SIGUSR1);
  if (!fork()) compare("a child"), _exit(0);
  wait(0);
  for (long step = 0; step < 12; step++) {
    pthread_create(&thread, 0, try_and_clean_up, (void *)step), pthread_join(thread, &result);
    dprintf(1, "step %ld is cancelled: %d\n", step, result == PTHREAD_CANCELED);
  }
}
