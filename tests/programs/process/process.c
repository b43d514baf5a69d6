// Things that a legal program may do to its own process, while most of its heap is on the lenders.
//
//   process CASE [MIB]
//   process as_a_subreaper COMMAND...
//   process without_debugging COMMAND...
//
// Each case prints the same as its stock build, whether or not what it asks for is refused.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <grp.h>
#include <linux/capability.h>
#include <linux/filter.h>
#include <linux/io_uring.h>
#include <linux/seccomp.h>
#include <malloc.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdatomic.h>
#include <stddef.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#define CHECK(condition) \
  ((condition) ? (void)0 : (printf("line %d: %s (errno %d)\n", __LINE__, #condition, errno), fflush(stdout), _exit(1)))

enum { PAGE = 4096, PAGE_WORDS = PAGE / 8, NOBODY = 65534 };

static uint64_t *words, generation;
static size_t count;
static atomic_int is_over;

static uint64_t mix(uint64_t x) {
  x = (x + 1) * 0x9e3779b97f4a7c15;
  return x ^ x >> 29;
}

static void fill(void) {
  uint64_t *to = words, salt = ++generation;
  for (size_t i = 0, n = count; i < n; i++) to[i] = i + salt;
}

static void verify(void) {
  size_t wrong = 0;
  for (size_t i = 0; i < count; i++) wrong += words[i] != i + generation;
  printf("%zu wrong\n", wrong);
  fflush(stdout);
}

// Reads and writes everything, and takes more memory.
static void go_on(void) {
  verify();
  char *volatile more = malloc(8 << 20);
  CHECK(more);
  memset(more, 1, 8 << 20);
  fill();
  verify();
  free(more);
}

static long bare(long number, long a, long b, long c) {
  long result;
  __asm__ volatile("syscall" : "=a"(result) : "0"(number), "D"(a), "S"(b), "d"(c) : "rcx", "r11", "memory");
  return result;
}

static long wrapped(long number, long a, long b, long c) { return syscall(number, a, b, c); }

static void await_success(pid_t child) {
  int status;
  CHECK(child > 0);
  while (waitpid(child, &status, 0) != child) CHECK(errno == EINTR);
  CHECK(status == 0);
}

static void fork_and_exec(void) {
  pid_t child = fork();
  if (child == 0) {
    CHECK(words[0] == generation);
    execl("/bin/true", "true", NULL);
    _exit(1);
  }
  await_success(child);
}

static pthread_t start(void *(*routine)(void *), size_t argument) {
  pthread_t thread;
  CHECK(pthread_create(&thread, NULL, routine, (void *)argument) == 0);
  return thread;
}

// Descriptors

static void close_all(long (*call)(long, long, long, long)) {
  int low = open("/dev/null", O_RDONLY), high = fcntl(low, F_DUPFD, 900);
  CHECK(call(SYS_close_range, 3, ~0u, 0) == 0);
  CHECK(fcntl(low, F_GETFD) < 0 && fcntl(high, F_GETFD) < 0);
  go_on();
}

static void close_each(long (*call)(long, long, long, long)) {
  for (int descriptor = 3; descriptor < 4500; descriptor++) call(SYS_close, descriptor, 0, 0);
  go_on();
}

// It may be refused, but must not replace a descriptor of the runtime's.
static void replace_each(long (*call)(long, long, long, long)) {
  int null = open("/dev/null", O_RDWR);
  for (int descriptor = null + 1; descriptor < 4500; descriptor++)
    if (call(descriptor % 2 ? SYS_dup2 : SYS_dup3, null, descriptor, 0) == descriptor) close(descriptor);
  go_on();
}

static long generated(long number, long first, long second, long third) {
  static long (*code)(long, long, long, long);
  if (!code) code = memcpy(mmap(NULL, PAGE, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0),
                           "\x89\xc8\x0f\x05\xc3", 5);  // mov eax, ecx; syscall; ret
  return code(first, second, third, number);
}

static void closing_all_from_generated_code(void) { close_all(generated); }

// The filter cannot tell this `close` from the C library's.
static void closing_each_from_generated_code(void) {
  verify();
  for (int descriptor = 3; descriptor < 4500; descriptor++) generated(SYS_close, descriptor, 0, 0);
  CHECK(words[1] == 1 + generation);
  go_on();
}

static void closing_eventfds_from_generated_code(void) {
  verify();
  for (int descriptor = 3; descriptor < 4500; descriptor++) {
    char path[32], target[32] = "";
    sprintf(path, "/proc/self/fd/%d", descriptor);
    if (readlink(path, target, sizeof target - 1) > 0 && strstr(target, "eventfd")) generated(SYS_close, descriptor, 0, 0);
  }
  static void *volatile block;
  CHECK(block = malloc(64 << 20));
}

static void closing_all_by_syscall(void) { close_all(wrapped); }
static void closing_all_inline(void) { close_all(bare); }
static void closing_each_by_syscall(void) { close_each(wrapped); }
static void closing_each_inline(void) { close_each(bare); }
static void replacing_each_by_syscall(void) { replace_each(wrapped); }
static void replacing_each_inline(void) { replace_each(bare); }

// Giving up rights

static void lowering_the_file_limit(void) {
  CHECK(setrlimit(RLIMIT_NOFILE, &(struct rlimit){256, 256}) == 0);
  go_on();
  fork_and_exec();
}

static void forbidding_new_files(void) {
  CHECK(setrlimit(RLIMIT_NOFILE, &(struct rlimit){0, 0}) == 0 || errno == EPERM);
  go_on();
}

static void leaving_the_file_table(void) {
  CHECK(unshare(CLONE_FILES) == 0 || errno == EPERM);
  CHECK(close_range(3, ~0u, CLOSE_RANGE_UNSHARE) == 0 || errno == EINVAL);
  go_on();
}

static void changing_user(void) {
  int may_fork = getuid() != 0 || access("/dev/userfaultfd", R_OK | W_OK) == 0;
  if (getuid() == 0) CHECK(setgid(NOBODY) == 0 && setuid(NOBODY) == 0);
  go_on();
  CHECK(mprotect(words, count * 8, PROT_NONE) == 0 && mprotect(words, count * 8, PROT_READ | PROT_WRITE) == 0);
  go_on();
  if (may_fork) fork_and_exec();
}

// A capability belongs to one thread, while an id belongs to all. Without root each call just fails.
static void set_capabilities(uint32_t effective, uint32_t permitted) {
  struct __user_cap_header_struct header = {_LINUX_CAPABILITY_VERSION_3};
  struct __user_cap_data_struct sets[2] = {{effective, permitted}};
  printf("%ld\n", syscall(SYS_capset, &header, sets));
}

// In the order of `setpriv`.
static void changing_user_with_capabilities(void) {
  printf("%d\n", prctl(PR_SET_KEEPCAPS, 1));
  printf("%d\n", setresuid(NOBODY, NOBODY, NOBODY));
  set_capabilities(1 << CAP_SETGID, 1 << CAP_SETGID);
  printf("%d\n", setresgid(NOBODY, NOBODY, NOBODY));
  printf("%d\n", setgroups(0, NULL));
  go_on();
}

static void changing_user_without_capabilities(void) {
  set_capabilities(0, 1 << CAP_SETUID);
  printf("%d\n", setuid(NOBODY));
  set_capabilities(1 << CAP_SETUID, 1 << CAP_SETUID);
  printf("%d\n", setgid(NOBODY));
  printf("%d\n", setuid(NOBODY));
  go_on();
}

static void *toggle_user(void *unused) {
  for (int i = 0; i < 300; i++) seteuid(NOBODY), seteuid(0);
  return unused;
}

static void changing_ids_in_two_threads(void) {
  pthread_t thread;
  CHECK(pthread_create(&thread, NULL, toggle_user, NULL) == 0);
  for (int i = 0; i < 300; i++) setegid(i % 2 ? 0 : NOBODY), i % 8 || initgroups("root", NOBODY);
  CHECK(pthread_join(thread, NULL) == 0);
  gid_t groups[64];
  printf("%d\n", initgroups("root", NOBODY));
  for (int i = getgroups(64, groups); i-- > 0;) printf("%d\n", groups[i]);
  go_on();
}

static void *drop_capabilities(void *unused) {
  set_capabilities(0, 0);
  printf("%d\n", setgid(getgid()));
  return unused;
}

static void changing_user_after_a_thread_without_capabilities(void) {
  pthread_t thread;
  CHECK(pthread_create(&thread, NULL, drop_capabilities, NULL) == 0 && pthread_join(thread, NULL) == 0);
  printf("%d\n", setuid(NOBODY));
  go_on();
}

static void changing_root(void) {
  if (getuid() == 0) CHECK(chroot("/usr/share") == 0 && chdir("/") == 0);
  go_on();
  pid_t child = fork();
  if (child == 0) _exit(words[0] != generation);
  await_success(child);
}

static void *outlive(void *main_thread) {
  CHECK(pthread_join((pthread_t)main_thread, NULL) == 0);
  go_on();
  return NULL;
}

static void changing_root_and_ending_by_threads(void) {
  pthread_t thread;
  // `pthread_exit` loads this.
  CHECK(dlopen("libgcc_s.so.1", RTLD_NOW));
  if (getuid() == 0) CHECK(chroot("/usr/share") == 0 && chdir("/") == 0);
  CHECK(pthread_create(&thread, NULL, outlive, (void *)pthread_self()) == 0);
  pthread_exit(NULL);
}

// The kernel's thread for the ring is in this process too.
static void ending_by_threads_beside_a_ring(void) {
  syscall(SYS_io_uring_setup, 1, &(struct io_uring_params){.flags = IORING_SETUP_SQPOLL});
  changing_root_and_ending_by_threads();
}

static void install_filter(int first, int second, unsigned action) {
  struct sock_filter filter[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ, first, 1, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ, second, 0, 1),
      BPF_STMT(BPF_RET, action),
      BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
  };
  CHECK(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0);
  CHECK(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC, &(struct sock_fprog){5, filter}) == 0 || errno == EPERM);
}

static void forbid(int first, int second, unsigned action) { install_filter(first, second, action), go_on(); }

static void changing_user_under_a_filter(void) {
  install_filter(SYS_capget, SYS_capset, SECCOMP_RET_KILL_PROCESS);
  install_filter(SYS_prctl, SYS_kill, SECCOMP_RET_KILL_PROCESS);
  printf("%d\n", setgid(NOBODY) || setuid(NOBODY));
  go_on();
  // The exit would halt it by a signal.
  CHECK(pthread_create(&(pthread_t){0}, NULL, (void *(*)(void *))pause, NULL) == 0);
}

static void filter_against_exec(void) { forbid(SYS_execve, SYS_ptrace, SECCOMP_RET_KILL_PROCESS); }

// The runtime can do without these.
static void filter_against_debugging(void) {
  forbid(SYS_process_vm_readv, SYS_process_vm_writev, SECCOMP_RET_KILL_PROCESS);
  uint64_t action[4];
  CHECK(syscall(SYS_rt_sigaction, SIGUSR1, NULL, action, 8) == 0 && action[0] == (uint64_t)SIG_DFL);
  CHECK(syscall(SYS_rt_sigaction, SIGUSR1, NULL, PAGE, 8) == -1 && syscall(SYS_rt_sigaction, SIGUSR1, PAGE, NULL, 8) == -1);
  go_on();
}

static void filter_against_sockets(void) { forbid(SYS_socket, SYS_connect, SECCOMP_RET_ERRNO | EPERM); }
static void filter_that_kills_threads(void) { forbid(SYS_ioctl, SYS_ioctl, SECCOMP_RET_KILL_THREAD); }

// Children

static void waiting_for_all_children(void) {
  if (fork() == 0) _exit(0);
  int children = 0;
  alarm(20);
  while (wait(NULL) > 0) children++;
  printf("%d\n", children);
}

static void parents_handler(int signal) { printf("the parent's handler\n"); }
static void childs_handler(int signal) { printf("the child's handler\n"); }

static void handler_set_after_vfork(void) {
  signal(SIGUSR1, parents_handler);
  pid_t child = vfork();
  if (child == 0) signal(SIGUSR1, childs_handler), _exit(0);
  await_success(child);
  raise(SIGUSR1);
  go_on();
}

static void *allocate_until_over(void *seed) {
  void *blocks[4096] = {0};
  for (uint64_t step = (size_t)seed << 32; !is_over; step++) {
    void **block = &blocks[mix(step) % 4096];
    free(*block);
    *block = malloc(step % 4000 ? 16 + mix(~step) % 600 : 300000);
  }
  return NULL;
}

static void children_that_allocate(void) {
  enum { BLOCKS = 50000 };
  static char *blocks[BLOCKS];
  for (int i = 0; i < BLOCKS; i++) blocks[i] = malloc(i % 1000 ? 200 : 300000);
  pthread_t threads[] = {start(allocate_until_over, 1), start(allocate_until_over, 2)};
  for (int round = 0; round < 100; round++) {
    pid_t child = fork();
    if (child == 0) {
      alarm(20);
      for (int i = 0; i < BLOCKS; i += 12500) CHECK(malloc_usable_size(blocks[i]) >= 200 && realloc(blocks[i], 900));
      free(blocks[1]), free(blocks[1000]);
      _exit(0);
    }
    await_success(child);
  }
  is_over = 1;
  pthread_join(threads[0], NULL), pthread_join(threads[1], NULL);
  go_on();
}

// Protections

static void protecting_while_a_child_lives(void) {
  int ends[2];
  CHECK(pipe(ends) == 0);
  for (int round = 0; round < 3; round++) {
    fill();
    if (fork() == 0) close(ends[1]), _exit(read(ends[0], &round, 1));
    CHECK(mprotect(words, count * 8, PROT_READ) == 0);
    verify(), verify();
    CHECK(mprotect(words, count * 8, PROT_READ | PROT_WRITE) == 0);
  }
  close(ends[1]);
  while (wait(NULL) > 0) {}
}

static void open_page(int signal, siginfo_t *info, void *context) {
  CHECK(mprotect((void *)((size_t)info->si_addr & -PAGE), PAGE, PROT_READ | PROT_WRITE) == 0);
}

static void *protect_until_over(void *seed) {
  for (uint64_t step = (size_t)seed << 32; !is_over; step++) {
    size_t pages = 1 + mix(~step) % 8, first = mix(step) % (count / PAGE_WORDS - pages);
    CHECK(mprotect(words + first * PAGE_WORDS, pages * PAGE, step % 3 ? PROT_READ : PROT_NONE) == 0);
    usleep(1000);
  }
  return NULL;
}

static void *fork_until_over(void *unused) {
  for (uint64_t step = 0; !is_over; step++) {
    pid_t child = fork();
    if (child == 0) {
      // Each word is of this generation or of the one before, and is never zero or another word's.
      for (int i = 0; i < 16; i++) {
        size_t index = mix(step * 16 + i) % count;
        CHECK(generation - (words[index] - index) <= 1);
      }
      _exit(0);
    }
    await_success(child);
    usleep(20000);
  }
  return NULL;
}

// A collector's write barrier, under eviction and forks.
static void barrier_with_forks(void) {
  sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = open_page, .sa_flags = SA_SIGINFO}, NULL);
  pthread_t threads[] = {start(protect_until_over, 1), start(protect_until_over, 2), start(fork_until_over, 0)};
  for (int round = 0; round < 3; round++) fill(), verify();
  is_over = 1;
  for (int i = 0; i < 3; i++) pthread_join(threads[i], NULL);
}

// Each thread has every fourth run of pages, so all share every line. It keeps a model of them.
static void *change_own_pages(void *argument) {
  enum { RUN = 16 };
  size_t own = (size_t)argument, runs = count / PAGE_WORDS / RUN / 4, bytes = RUN * PAGE;
  uint64_t *model = mmap(NULL, runs * 8, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  for (size_t run = 0; run < runs; run++) model[run] = 1;
  for (uint64_t step = own << 32; step < (own << 32) + 500; step++) {
    size_t run = mix(step) % runs, first = (run * 4 + own) * RUN * PAGE_WORDS;
    uint64_t *at = words + first;
    CHECK(mprotect(at, bytes, PROT_READ | PROT_WRITE) == 0);
    for (size_t i = 0; i < bytes / 8; i++) CHECK(at[i] == (model[run] ? first + i + model[run] : 0));
    model[run] = step + 2;
    for (size_t i = 0; i < bytes / 8; i++) at[i] = first + i + step + 2;
    switch (mix(~step) % 8) {
      case 0: CHECK(mprotect(at, bytes, PROT_NONE) == 0); break;
      case 1: CHECK(mprotect(at, bytes, PROT_READ | PROT_EXEC) == 0); break;
      case 2: CHECK(mprotect(at, bytes, PROT_READ) == 0);  // and on
      case 3: CHECK(madvise(at, bytes, MADV_DONTNEED) == 0), model[run] = 0; break;
      case 4: CHECK(mmap(at, bytes, PROT_NONE, MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) == at), model[run] = 0; break;
      case 5: CHECK(mlock(at, bytes) == 0 && munlock(at, bytes) == 0); break;
      case 6: CHECK(mprotect(at, bytes, PROT_READ | PROT_WRITE | PROT_EXEC) == 0 && mprotect(at, bytes, PROT_READ) == 0); break;
    }
  }
  return NULL;
}

static void neighbours_change_their_pages(void) {
  pthread_t threads[4];
  for (int i = 0; i < 4; i++) threads[i] = start(change_own_pages, i);
  for (int i = 0; i < 4; i++) pthread_join(threads[i], NULL);
}

static void *fork_idly_until_over(void *unused) {
  while (!is_over) {
    pid_t child = fork();
    if (child == 0) _exit(0);
    await_success(child);
    usleep(5000);
  }
  return NULL;
}

static void neighbours_and_forks(void) {
  pthread_t forker = start(fork_idly_until_over, 0);
  neighbours_change_their_pages();
  is_over = 1;
  pthread_join(forker, NULL);
}

// The mutex's page has to stay, so its line cannot be fetched whole.
static void changing_pages_next_to_a_held_mutex(void) {
  pthread_mutexattr_t robust;
  pthread_mutexattr_init(&robust);
  pthread_mutexattr_setrobust(&robust, PTHREAD_MUTEX_ROBUST);
  char *space = mmap(NULL, 2 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  memset(space, 1, 2 << 20);
  go_on();
  pthread_mutex_t *mutex = (void *)(space + 100 * PAGE);
  CHECK(pthread_mutex_init(mutex, &robust) == 0 && pthread_mutex_lock(mutex) == 0);
  char *read_only = space + 200 * PAGE, *locked = space + 300 * PAGE;
  CHECK(mprotect(read_only, 2 * PAGE, PROT_READ) == 0 && read_only[0] == 1);
  CHECK(madvise(read_only, 2 * PAGE, MADV_DONTNEED) == 0 && read_only[0] == 0 && read_only[PAGE] == 0);
  CHECK(mlock(locked, PAGE) == 0 && locked[0] == 1 && munlock(locked, PAGE) == 0);
  CHECK(pthread_mutex_unlock(mutex) == 0);
  go_on();
  CHECK(read_only[-1] == 1 && read_only[0] == 0 && read_only[PAGE] == 0 && read_only[2 * PAGE] == 1);
}

static void huge_reservations(void) {
  for (int i = 0; i < 8; i++) {
    char *space = mmap(NULL, 128ul << 30, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    CHECK(space != MAP_FAILED && mprotect(space + (64ul << 30), 1 << 20, PROT_READ | PROT_WRITE) == 0);
    space[64ul << 30] = 1;
  }
  go_on();
  fork_and_exec();
}

static void running_out_of_mappings(void) {
  size_t bytes = 16ul << 30;
  char *space = mmap(NULL, bytes, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  for (size_t at = 0; at < bytes && mprotect(space + at, PAGE, PROT_NONE) == 0;) at += 2 * PAGE;
  for (size_t i = 0; i < count; i += 64 * PAGE_WORDS) mprotect(words + i, PAGE, PROT_READ);
  verify(), verify();
  CHECK(munmap(space, bytes) == 0 && mprotect(words, count * 8, PROT_READ | PROT_WRITE) == 0);
  go_on();
}

static void *go_on_in_thread(void *unused) { return go_on(), NULL; }

static void limiting_the_address_space(void) {
  CHECK(setrlimit(RLIMIT_AS, &(struct rlimit){4ul << 30, 4ul << 30}) == 0);
  pthread_join(start(go_on_in_thread, 0), NULL);
  fork_and_exec();
}

static void limiting_the_data(void) {
  CHECK(setrlimit(RLIMIT_DATA, &(struct rlimit){4ul << 30, 4ul << 30}) == 0);
  pthread_join(start(go_on_in_thread, 0), NULL);
  fork_and_exec();
}

static void forking_during_zero_copy(void) {
  int ends[2];
  uint64_t page[PAGE_WORDS];
  CHECK(pipe(ends) == 0);
  for (int round = 0; round < 2; round++) {
    size_t first = count - 8 * PAGE_WORDS;
    fill();
    CHECK(vmsplice(ends[1], &(struct iovec){words + first, 8 * PAGE}, 1, 0) == 8 * PAGE);
    fork_and_exec();
    verify();
    for (int i = 0; i < 8; i++) CHECK(read(ends[0], page, PAGE) == PAGE && page[7] == first + i * PAGE_WORDS + 7 + generation);
  }
}

// The grandchild outlives the job, and then makes calls that the filter stops.
static void daemonising(void) {
  fflush(stdout);
  CHECK(daemon(1, 1) == 0);
  execl("/bin/sh", "sh", "-c", "sleep 0.5; ulimit -n 100; dd if=/bin/sh iflag=direct of=/dev/null 2>/dev/null; echo alive", NULL);
}

static void *fill_for_ever(void *unused) {
  for (;;) fill();
}

static void exec_among_busy_threads(void) {
  start(fill_for_ever, 0);
  usleep(200000);
  execl("/bin/echo", "echo", "replaced", NULL);
}

static void exit_among_busy_threads(void) {
  start(fill_for_ever, 0), start(allocate_until_over, 1), start(fork_idly_until_over, 0);
  usleep(200000);
}

// Threads and signals

static pthread_barrier_t barrier;

static void *touch_and_wait(void *argument) {
  size_t index = mix((size_t)argument) % count;
  CHECK(words[index] == index + generation);
  void *volatile block = malloc(100);
  pthread_barrier_wait(&barrier);
  pthread_barrier_wait(&barrier);
  free(block);
  return NULL;
}

static void thousands_of_threads(void) {
  enum { THREADS = 2000 };
  static pthread_t threads[THREADS];
  pthread_barrier_init(&barrier, NULL, THREADS + 1);
  for (int i = 0; i < THREADS; i++) threads[i] = start(touch_and_wait, i);
  pthread_barrier_wait(&barrier);
  go_on();
  pthread_barrier_wait(&barrier);
  for (int i = 0; i < THREADS; i++) pthread_join(threads[i], NULL);
}

static void fork_now(int signal) {
  int saved = errno;
  pid_t child = _Fork();
  if (child == 0) {
    size_t index = mix(getpid()) % count;
    _exit(generation - (words[index] - index) > 1);
  }
  await_success(child);
  errno = saved;
}

static void forks_in_a_handler(void) {
  signal(SIGVTALRM, fork_now);
  setitimer(ITIMER_VIRTUAL, &(struct itimerval){{0, 5000}, {0, 5000}}, NULL);
  for (int round = 0; round < 3; round++) go_on();
  setitimer(ITIMER_VIRTUAL, &(struct itimerval){0}, NULL);
}

static void *set_ids_until_over(void *unused) {
  while (!is_over) CHECK(setgid(getgid()) == 0), usleep(2000);
  return NULL;
}

// glibc has every thread of the process make the call, by a signal of its own.
static void setting_ids_meanwhile(void) {
  pthread_t thread = start(set_ids_until_over, 0);
  go_on(), go_on();
  is_over = 1;
  pthread_join(thread, NULL);
}

#define CASE(name) {#name, name}
static const struct {
  const char *name;
  void (*run)(void);
} cases[] = {
    CASE(go_on),
    CASE(closing_all_by_syscall),
    CASE(closing_all_inline),
    CASE(closing_all_from_generated_code),
    CASE(closing_each_from_generated_code),
    CASE(closing_eventfds_from_generated_code),
    CASE(closing_each_by_syscall),
    CASE(closing_each_inline),
    CASE(replacing_each_by_syscall),
    CASE(replacing_each_inline),
    CASE(lowering_the_file_limit),
    CASE(forbidding_new_files),
    CASE(leaving_the_file_table),
    CASE(changing_user),
    CASE(changing_user_with_capabilities),
    CASE(changing_user_without_capabilities),
    CASE(changing_ids_in_two_threads),
    CASE(changing_user_after_a_thread_without_capabilities),
    CASE(changing_user_under_a_filter),
    CASE(changing_root),
    CASE(changing_root_and_ending_by_threads),
    CASE(ending_by_threads_beside_a_ring),
    CASE(filter_against_exec),
    CASE(filter_against_debugging),
    CASE(filter_against_sockets),
    CASE(filter_that_kills_threads),
    CASE(waiting_for_all_children),
    CASE(handler_set_after_vfork),
    CASE(children_that_allocate),
    CASE(protecting_while_a_child_lives),
    CASE(barrier_with_forks),
    CASE(neighbours_change_their_pages),
    CASE(neighbours_and_forks),
    CASE(changing_pages_next_to_a_held_mutex),
    CASE(huge_reservations),
    CASE(running_out_of_mappings),
    CASE(limiting_the_address_space),
    CASE(limiting_the_data),
    CASE(forking_during_zero_copy),
    CASE(daemonising),
    CASE(exec_among_busy_threads),
    CASE(exit_among_busy_threads),
    CASE(thousands_of_threads),
    CASE(forks_in_a_handler),
    CASE(setting_ids_meanwhile),
};

int main(int argc, char **argv) {
  if (strcmp(argv[1], "as_a_subreaper") == 0) return prctl(PR_SET_CHILD_SUBREAPER, 1), execvp(argv[2], argv + 2);
  if (strcmp(argv[1], "without_debugging") == 0)
    return install_filter(SYS_process_vm_readv, SYS_ptrace, SECCOMP_RET_KILL_PROCESS), execvp(argv[2], argv + 2);
  count = (size_t)(argc > 2 ? atoi(argv[2]) : 96) << 17;
  words = mmap(NULL, count * 8, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  CHECK(words != MAP_FAILED);
  fill();
  for (size_t i = 0; i < sizeof cases / sizeof *cases; i++)
    if (strcmp(argv[1], cases[i].name) == 0) return cases[i].run(), puts("done"), 0;
  return 2;
}
