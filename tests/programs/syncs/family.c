// Each generation writes heap of every kind, and then forks the next. The last one syncs at each line of its input.
// Arguments: the MiB of the first generation's table, and a letter for each generation: `s` stays small, `g` grows far, and `x` exits
// without waiting for its child. `f` is made by `_Fork`, and `c` leaves /proc behind if it may.
// If they may, `u` becomes another user, and `n` enters a network of its own. `b` blocks every signal, and `k` is killed at any `connect`.
//
// Each word names its region and page, so that a test can look for it on the lenders. A sync prints the regions that must be there.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PAGE = 4096, KIB = 1 << 10, MIB = 1 << 20, MOST = 256 };

static struct { uint64_t *start; size_t bytes; } regions[MOST];
static size_t count;

static void need(int is_so, const char *what) {
  if (!is_so) perror(what), exit(3);
}

// Makes these bytes a new region, in place of any that began there.
static void *mark(void *start, size_t bytes) {
  need(start && start != MAP_FAILED && count < MOST, "allocating");
  for (size_t region = 0; region < count; region++)
    if (regions[region].start == start) regions[region].bytes = 0;
  regions[count].start = start, regions[count].bytes = bytes;
  for (size_t word = 0; word < bytes / 8; word++) regions[count].start[word] = 0xfa751dUL << 40 | count << 24 | word * 8 / PAGE;
  count++;
  return start;
}

static void *map(size_t bytes, int flags) {
  return mark(mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | flags, -1, 0), bytes);
}

static void map_by_a_bare_instruction(size_t bytes) {
  register long flags __asm__("r10") = MAP_PRIVATE | MAP_ANONYMOUS, file __asm__("r8") = -1, offset __asm__("r9") = 0;
  long result = SYS_mmap, access = PROT_READ | PROT_WRITE;
  __asm__ volatile("syscall" : "+a"(result) : "D"(0L), "S"(bytes), "d"(access), "r"(flags), "r"(file), "r"(offset) : "rcx", "r11", "memory");
  mark((void *)result, bytes);
}

static void overwrite_some(size_t first) {
  for (size_t region = first, end = count; region < end; region += 3)
    if (regions[region].bytes) mark(regions[region].start, regions[region].bytes);
}

static void move(size_t region) {
  size_t bytes = regions[region].bytes;
  regions[region].start = mremap(regions[region].start, bytes, bytes + 3 * MIB, MREMAP_MAYMOVE);
  need(regions[region].start != MAP_FAILED, "mremap");
}

static void write_every_kind(void) {
  mark(malloc(8 * KIB), 8 * KIB);
  if (getenv("ONE_BLOCK")) return;
  mark(calloc(1, 512 * KIB), 512 * KIB);
  mark(realloc(malloc(200 * KIB), 600 * KIB), 600 * KIB);
  mark(aligned_alloc(PAGE, 16 * KIB), 16 * KIB);
  if (getenv("BARE")) map_by_a_bare_instruction(MIB);
  if (getenv("SBRK")) mark(sbrk(256 * KIB), 256 * KIB);
  map(256 * KIB, MAP_STACK);
  map(256 * KIB, MAP_32BIT);
  map(256 * KIB, 0);
}

static void forbid_connecting(void) {
  struct sock_filter filter[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_connect, 0, 1),
      BPF_STMT(BPF_RET, SECCOMP_RET_KILL_PROCESS),
      BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
  };
  need(!prctl(PR_SET_NO_NEW_PRIVS, 1L, 0L, 0L, 0L) && !prctl(PR_SET_SECCOMP, 2L, &(struct sock_fprog){4, filter}), "seccomp");
}

int main(int argc, char **argv) {
  int (*sync)(void) = dlsym(RTLD_DEFAULT, "farside_sync");
  size_t table_bytes = atol(argv[1]) * MIB, mapping = 0;
  static char output[BUFSIZ];
  setvbuf(stdout, output, _IOLBF, sizeof output);
  for (const char *role = argv[2]; *role; role++) {
    if (*role == 'c' && chroot("/usr/share")) need(errno == EPERM, "chroot");
    if (*role == 'u' && setuid(65534)) need(errno == EPERM, "setuid");
    if (*role == 'n' && unshare(CLONE_NEWNET)) need(errno == EPERM, "unshare");
    if (*role == 'b') syscall(SYS_rt_sigprocmask, SIG_SETMASK, &(long){-1}, NULL, 8);
    if (*role == 'k') forbid_connecting();
    if (mapping) move(mapping), overwrite_some(role - argv[2]);
    write_every_kind();
    mapping = count - 1;
    if (role == argv[2] && table_bytes) mark(malloc(table_bytes / 2), table_bytes / 2), map(table_bytes / 2, 0);
    if (*role == 'g') map(10 * MIB, 0);
    if (!role[1]) break;
    pid_t parent = getpid(), child = role[1] == 'f' ? _Fork() : fork();
    int status = 0;
    need(child >= 0, "fork");
    if (child) return *role != 'x' && (wait(&status) != child || status);
    while (*role == 'x' && getppid() == parent) usleep(1000);
  }
  char line[8];
  for (int round = 0; fgets(line, sizeof line, stdin); round++) {
    if (round && !getenv("ONLY_SYNC")) overwrite_some(0);
    printf("%s", sync() ? strerrorname_np(errno) : "saved");
    for (size_t region = 0; region < count; region++) printf(" %zu", regions[region].bytes / PAGE);
    puts("");
  }
}
