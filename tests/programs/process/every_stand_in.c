// Calls each function that the runtime stands in for, and prints which wrappers have seen that.
//
// With -DWRAPPED='X(name) X(other)' it is the library of those wrappers. Each counts its call, and jumps to the next definition.
#ifdef WRAPPED
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>

struct wrapper {
  void *next;
  long calls;
  const char *name;
};

__attribute__((used)) static void *find_next(struct wrapper *wrapper) { return wrapper->next = dlsym(RTLD_NEXT, wrapper->name); }

// It leaves no frame behind, as `setjmp` needs.
#define X(function)                                                                                             \
  __attribute__((used)) static struct wrapper wrapper_##function = {.name = #function};                          \
  __asm__(".text; .globl " #function "; .type " #function ", @function\n" #function ":\n"                        \
          "lock incq wrapper_" #function "+8(%rip); cmpq $0, wrapper_" #function "(%rip); jne 1f\n"              \
          "push %rax; push %rdi; push %rsi; push %rdx; push %rcx; push %r8; push %r9\n"                          \
          "lea wrapper_" #function "(%rip), %rdi; call find_next\n"                                              \
          "pop %r9; pop %r8; pop %rcx; pop %rdx; pop %rsi; pop %rdi; pop %rax\n"                                 \
          "1: jmp *wrapper_" #function "(%rip)");
WRAPPED
#undef X
#define X(function) &wrapper_##function,
static struct wrapper *const WRAPPERS[] = {WRAPPED NULL};

__attribute__((constructor)) static void find_all(void) {
  for (struct wrapper *const *each = WRAPPERS; *each; each++) find_next(*each);
}

void forget_calls(void) {
  for (struct wrapper *const *each = WRAPPERS; *each; each++) (*each)->calls = 0;
}

// The C library and the dynamic linker allocate as they please, so of the malloc family only the call itself is of interest.
void print_calls(const char *called) {
  char line[1024];
  int bytes = sprintf(line, "%s:", called);
  for (struct wrapper *const *each = WRAPPERS; *each; each++) {
#ifdef ALLOCATOR
    if (strcmp((*each)->name, called)) continue;
#endif
    if ((*each)->calls) bytes += sprintf(line + bytes, " %s %ld", (*each)->name, (*each)->calls);
  }
  dprintf(1, "%s\n", line);
}

#else
// No header declares the functions, so that each can be called by its own name with whole registers.
#define CALL(function, ...) ({ extern long call_##function() __asm__(#function); call_##function(__VA_ARGS__); })
#define ROW(function, ...) (forget_calls(), result = CALL(function, __VA_ARGS__), print_calls(#function), result)
#define JUMP(save, jump) has_jumped = 0, ROW(save, context, 0L); if (!has_jumped++) ROW(jump, context, 1L); print_calls(#jump)
#define IN_A_CHILD(work) if (CALL(fork) == 0) { work; CALL(_exit, 0L); } CALL(wait, 0L)
enum { PAGE = 4096, SIGUSR1 = 10, SIGCHLD = 17, RLIMIT_CORE = 4, SYS_GETPID = 39, SAME = -1 };
void forget_calls(void), print_calls(const char *called);
static long result, has_jumped, context[256], buffer[256], mutex[8], now[2], stack[8192], thread;
static char *const NO_WORDS[] = {"none", 0};
static long nothing(void) { return 0; }

// The wrapper of a function that does not return is seen by the dynamic linker's account of its caller's binding.
#define BOUND(function) ({ extern long call_##function() __asm__(#function); CALL(dladdr, call_##function, buffer); \
  CALL(dprintf, 1L, #function ": %s\n", CALL(strstr, buffer[0], "libwrappers") ? "wrapped" : "plain"); })

int main(void) {
  ROW(malloc, 8L), ROW(realloc, result, 16L), ROW(malloc_usable_size, (long)CALL(malloc, 8L)), ROW(free, 0L);
  ROW(calloc, 1L, 8L), ROW(memalign, 64L, 8L), ROW(aligned_alloc, 64L, 64L), ROW(posix_memalign, buffer, 64L, 8L);
  ROW(valloc, 8L), ROW(pvalloc, 8L), ROW(__libc_malloc, 8L), ROW(__libc_realloc, result, 16L), ROW(__libc_free, 0L);
  ROW(__libc_calloc, 1L, 8L), ROW(__libc_memalign, 64L, 8L), ROW(__libc_valloc, 8L), ROW(__libc_pvalloc, 8L);
  ROW(mallinfo, buffer), ROW(mallinfo2, buffer), ROW(malloc_trim, 0L), ROW(mallopt, -1L, 1L << 20), ROW(malloc_stats);

  long file = ROW(fopen, "/dev/null", "w");
  ROW(malloc_info, 0L, file), ROW(fopen64, "/dev/null", "r"), ROW(fdopen, 0L, "r"), ROW(fmemopen, buffer, 8L, "r");
  ROW(tmpfile), ROW(tmpfile64), ROW(fopencookie, 0L, "r", 0L, 0L, 0L, 0L, 0L, 0L, 0L, 0L), CALL(pclose, ROW(popen, "exit", "r"));
  ROW(dup2, 0L, 90L), ROW(dup3, 0L, 91L, 0L), ROW(close, 90L), ROW(close_range, 91L, 91L, 0L), ROW(closefrom, 90L);

  ROW(qsort, buffer, 0L, 1L, 0L), ROW(qsort_r, buffer, 0L, 1L, 0L, 0L);

  long page = ROW(mmap, 0L, (long)PAGE, 3L, 0x22L, -1L, 0L);
  ROW(mprotect, page, (long)PAGE, 3L), ROW(pkey_mprotect, page, (long)PAGE, 3L, -1L), ROW(madvise, page, (long)PAGE, 0L);
  ROW(mincore, page, (long)PAGE, buffer), ROW(mlock, page, 0L), ROW(mlock2, page, 0L, 0L), ROW(munlock, page, 0L);
  ROW(mlockall, 0L), ROW(munlockall), ROW(mremap, page, (long)PAGE, (long)PAGE, 0L), ROW(munmap, page, (long)PAGE);
  ROW(mmap64, 0L, (long)PAGE, 3L, 0x22L, -1L, 0L), ROW(shmat, -1L, 0L, 0L);

  ROW(getrlimit, RLIMIT_CORE, buffer), ROW(setrlimit, RLIMIT_CORE, buffer), ROW(prlimit, 0L, RLIMIT_CORE, 0L, buffer);
  ROW(getrlimit64, RLIMIT_CORE, buffer), ROW(setrlimit64, RLIMIT_CORE, buffer), ROW(prlimit64, 0L, RLIMIT_CORE, 0L, buffer);
  ROW(prctl, 3L, 0L, 0L, 0L, 0L), ROW(syscall, (long)SYS_GETPID), ROW(unshare, 0L);
  ROW(setuid, CALL(getuid)), ROW(seteuid, CALL(geteuid)), ROW(setreuid, SAME, SAME), ROW(setresuid, SAME, SAME, SAME);
  ROW(setgid, CALL(getgid)), ROW(setegid, CALL(getegid)), ROW(setregid, SAME, SAME), ROW(setresgid, SAME, SAME, SAME);

  ROW(signal, SIGUSR1, nothing), ROW(bsd_signal, SIGUSR1, nothing), ROW(ssignal, SIGUSR1, nothing), ROW(sigset, SIGUSR1, nothing);
  ROW(sysv_signal, SIGUSR1, nothing), ROW(__sysv_signal, SIGUSR1, nothing), ROW(sigaction, SIGUSR1, 0L, buffer);
  ROW(sigaltstack, 0L, buffer);

  JUMP(setjmp, longjmp);
  JUMP(_setjmp, _longjmp);
  JUMP(__sigsetjmp, siglongjmp);
  JUMP(__sigsetjmp, __longjmp_chk);
  JUMP(getcontext, setcontext);
  context[2] = (long)stack, context[4] = sizeof stack;
  ROW(makecontext, context, nothing, 0L);

  ROW(execve, "/none", NO_WORDS, NO_WORDS), ROW(execv, "/none", NO_WORDS), ROW(execvp, "/none", NO_WORDS);
  ROW(execvpe, "/none", NO_WORDS, NO_WORDS), ROW(execl, "/none", "none", 0L), ROW(execlp, "/none", "none", 0L);
  ROW(execle, "/none", "none", 0L, NO_WORDS), ROW(execveat, -100L, "/none", NO_WORDS, NO_WORDS, 0L);
  ROW(fexecve, 90L, NO_WORDS, NO_WORDS);

  ROW(__register_atfork, 0L, 0L, 0L, 0L), ROW(clone, nothing, stack + 8192, (long)SIGCHLD, 0L), CALL(wait, 0L);
  if (forget_calls(), (int)CALL(_Fork) == 0) CALL(_exit, 0L);
  print_calls("_Fork"), CALL(wait, 0L);
  // The daemon holds the pipe open until it has printed.
  int ends[2];
  CALL(pipe, ends);
  IN_A_CHILD(ROW(daemon, 1L, 1L));
  CALL(close, ends[1]), CALL(read, ends[0], buffer, 1L);
  BOUND(_exit), BOUND(_Exit);

  // These make a step start the runtime's threads.
  ROW(capset, 0L, 0L), ROW(chroot, "/none"), ROW(pivot_root, "/none", "/none"), ROW(setns, -1L, 0L);
  ROW(initgroups, "nobody", CALL(getgid)), ROW(setgroups, 0L, buffer);
  ROW(sbrk, 0L), ROW(brk, result), ROW(__sbrk, 0L);

  ROW(pthread_mutex_lock, mutex), ROW(pthread_mutex_trylock, mutex), ROW(pthread_mutex_timedlock, mutex, now);
  ROW(pthread_mutex_clocklock, mutex, 0L, now), ROW(pthread_mutex_unlock, mutex), ROW(pthread_setcanceltype, 0L, buffer);
  CALL(pthread_key_create, buffer, 0L), ROW(pthread_setspecific, buffer[0], 0L), ROW(pthread_getattr_np, CALL(pthread_self), buffer);
  ROW(__cxa_thread_atexit_impl, nothing, 0L, buffer);
  ROW(pthread_create, &thread, 0L, nothing, 0L), CALL(pthread_join, thread, 0L);
  ROW(thrd_create, &thread, nothing, 0L), CALL(thrd_join, thread, 0L);
}
#endif
