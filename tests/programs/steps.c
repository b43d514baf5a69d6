// What a small program may do. Each argument is one deed, and prints what a stock process would see.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#define MIB (1L << 20)
#define SHOW(call) printf("%s: %d\n", deed, (long)(call) == -1 ? errno : 0)
#define IS(name) !strncmp(deed, name, sizeof name - 1)

__attribute__((always_inline)) static inline long bare(long number, long a, long b, long c, long d) {
  register long r10 asm("r10") = d, r8 asm("r8") = -1, r9 asm("r9") = 0;
  asm volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c), "r"(r10), "r"(r8), "r"(r9) : "rcx", "r11", "memory");
  return number < 0 ? (errno = -number, -1) : number;
}

static void *nothing(void *unused) { return unused; }

static void *wait_for_ever(void *unused) {
  for (;;) pause();
}

static void tick(int signal) {}

static void await(long child) {
  int status;
  if (child) exit(child < 0 || waitpid(child, &status, 0) < 0 || status);
}

static void limit(const char *deed, int resource, rlim_t soft, rlim_t hard) {
  struct rlimit now;
  getrlimit(resource, &now);
  if (soft) SHOW(setrlimit(resource, &(struct rlimit){soft, hard ?: now.rlim_max}));
  getrlimit(resource, &now);
  printf("%lu %lu\n", now.rlim_cur, now.rlim_max);
}

// Runs this program again with so many arguments that it ignores, or returns.
static void pass_words(long count) {
  char **words = calloc(count + 2, sizeof *words);
  for (long at = 0; at <= count; at++) words[at] = "end";
  execv("/proc/self/exe", words);
}

int main(int count, char **deeds) {
  setvbuf(stdout, NULL, _IONBF, 0);
  char *far = (char *)(4L << 44) + (8L << 40);
  const int access = PROT_READ | PROT_WRITE, anonymous = MAP_PRIVATE | MAP_ANONYMOUS;
  for (int i = 1; i < count; i++) {
    char *deed = deeds[i];
    long n = atol(strchr(deed, '=') ? strchr(deed, '=') + 1 : "0");
    if (IS("fill")) {
      long *volatile words = malloc(n * MIB), sum = 0;
      for (long at = 0; words && at < n * MIB / 8; at += 512) words[at] = at;
      for (long at = 0; words && at < n * MIB / 8; at += 512) sum += words[at];
      printf("%s: %ld\n", deed, sum);
    } else if (IS("map")) {
      SHOW(mmap(NULL, n * MIB, access, anonymous, -1, 0));
    } else if (IS("reserve")) {
      far = mmap(NULL, n * MIB, PROT_NONE, anonymous, -1, 0);
      SHOW(mprotect(far, MIB, access) ?: munmap(far + MIB, MIB));
    } else if (IS("commit")) {
      SHOW(msync(far + MIB, MIB, MS_ASYNC));
      SHOW(mmap(far + MIB, MIB, access, anonymous | MAP_FIXED_NOREPLACE, -1, 0));
      SHOW(mprotect(far += MIB, n * MIB, access));
      memset(far, 7, n * MIB);
    } else if (IS("sbrk")) {
      far = memset(sbrk(n * MIB), 7, n * MIB);
    } else if (IS("share")) {
      SHOW(mmap(NULL, n * MIB, access, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    } else if (IS("fork")) {
      await(fork());
    } else if (IS("bare_fork")) {
      await(bare(SYS_fork, 0, 0, 0, 0));
    } else if (IS("exec")) {
      execv("/proc/self/exe", deeds + i);
    } else if (IS("stock_exec")) {
      execve("/proc/self/exe", deeds + i, (char *[]){"FARSIDE_CHILDREN=local", NULL});
    } else if (IS("words")) {
      SHOW((pass_words(n), -1));
    } else if (IS("most_words")) {
      for (int bit = 1 << 17, status; bit; bit /= 2) {
        if (!fork()) clearenv(), pass_words(n + bit), _exit(1);
        if (wait(&status) > 0 && !status) n += bit;
      }
      printf("%ld\n", n);
    } else if (IS("end")) {
      return 0;
    } else if (IS("local")) {
      SHOW(system("FARSIDE_CHILDREN=local grep 'address\\|data\\|open files' /proc/self/limits"));
    } else if (IS("thread")) {
      pthread_t thread;
      printf("%d\n", pthread_create(&thread, NULL, nothing, NULL) ?: pthread_join(thread, NULL));
      SHOW(setgid(getgid()));
    } else if (IS("lasting_thread")) {
      SHOW(pthread_create(&(pthread_t){0}, NULL, wait_for_ever, NULL));
    } else if (IS("soft_files")) {
      limit(deed, RLIMIT_NOFILE, n, 0);
    } else if (IS("files")) {
      limit(deed, RLIMIT_NOFILE, n, n);
    } else if (IS("addresses")) {
      limit(deed, RLIMIT_AS, n * MIB, n * MIB);
    } else if (IS("data")) {
      limit(deed, RLIMIT_DATA, n * MIB, 0);
    } else if (IS("limited_by_child")) {
      struct rlimit new = {n * MIB, n * MIB}, old;
      if (!fork()) exit(printf("%lu\n", prlimit(getppid(), RLIMIT_AS, &new, NULL) ?: prlimit(getppid(), RLIMIT_AS, NULL, &old) ?: old.rlim_cur));
      wait(NULL);
    } else if (IS("hold_sigsegv")) {
      sigset_t set = {1 << (SIGSEGV - 1)};
      SHOW(sigprocmask(SIG_BLOCK, &set, NULL) ?: kill(getpid(), SIGSEGV));
    } else if (IS("take_sigsegv")) {
      printf("%d\n", sigwaitinfo(&(sigset_t){1 << (SIGSEGV - 1)}, NULL));
    } else if (IS("large_file")) {
      long file = memfd_create("large", 0), at = 130L << 30, word, failures = 0;
      SHOW(ftruncate(file, 2 * at) ?: sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, NULL));
      ualarm(1000, 1000);
      for (int round = 0; round < 1000; round++) {
        failures += bare(SYS_pread64, file, (long)&word, 8, at) != 8;
        failures += bare(SYS_lseek, file, at, SEEK_SET, 0) != at;
      }
      ualarm(0, 0), printf("%ld\n", failures);
    } else if (IS("open_all")) {
      int last = -1, opened = 0;
      closefrom(3);
      for (int file; (file = dup(0)) >= 0; opened++) last = file;
      closefrom(3);
      printf("%d files, up to %d\n", opened, last);
    } else if (IS("users")) {
      SHOW(n ? syscall(SYS_unshare, CLONE_NEWUSER) : unshare(CLONE_NEWUSER));
    } else if (IS("mounts")) {
      SHOW(setns(open("/proc/self/ns/mnt", O_RDONLY), 0));
    } else if (IS("own_files")) {
      SHOW(unshare(CLONE_FILES));
    } else if (IS("no_network")) {
      struct sock_filter rows[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_connect, 0, 1),
                                   BPF_STMT(BPF_RET, SECCOMP_RET_KILL_PROCESS), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
      SHOW(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) ?: prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, rows}));
    } else if (IS("fixed")) {
      SHOW(n ? bare(SYS_mmap, (long)far, MIB, access, anonymous | MAP_FIXED) : (long)mmap(far, MIB, access, anonymous | MAP_FIXED, -1, 0));
    } else if (IS("unless_taken")) {
      SHOW(mmap(far, MIB, access, anonymous | MAP_FIXED_NOREPLACE, -1, 0));
    } else if (IS("touch")) {
      printf("%d\n", ++*far);
    } else {
      return 2;
    }
  }
}
