// handed_back HOW: a small forked child locks, grows and moves what it has inherited, and makes a ring, all by bare instructions on a
// stack that has no room left. Below that stack lies a table. The child is `plain`, has `blocked` every signal, is `traced`, or
// is `interrupted` all the while by stops, and by a signal that it handles on another stack.
#define _GNU_SOURCE
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { MIB = 1 << 20, LOCKS = 50 };
static char table[64 << 10] __attribute__((aligned(16))), alternate[64 << 10];
static int changed_registers;

static char *filled(size_t bytes, int value) {
  return memset(mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), value, bytes);
}

// The kernel keeps every register but three.
static long bare(long number, void *first, long second, long third, long fourth, void *fifth) {
  register long r10 __asm__("r10") = fourth, r8 __asm__("r8") = (long)fifth;
  register double xmm0 __asm__("xmm0") = 1.5, xmm1 __asm__("xmm1") = 2.5;
  char *top = table + sizeof table, *rbx = top, *rdi = first;
  long rsi = second, rdx = third;
  __asm__ volatile("xchg %%rbx, %%rsp; syscall; xchg %%rbx, %%rsp"
                   : "+a"(number), "+b"(rbx), "+D"(rdi), "+S"(rsi), "+d"(rdx), "+r"(r10), "+r"(r8), "+x"(xmm0), "+x"(xmm1)
                   :
                   : "rcx", "r11", "memory");
  changed_registers += rbx != top || rdi != first || rsi != second || rdx != third || r10 != fourth || r8 != (long)fifth || xmm0 != 1.5 || xmm1 != 2.5;
  return number;
}

static void ignore(int signal) {}

static void say_remapped(const char *word, long result, char *old, int value) {
  char *now = result < 0 ? old : (char *)result;
  if (now[0] != value || now[2 * MIB] != value) printf("lost ");
  result < 0 ? printf("%ld ", result) : printf("%s ", word);
}

int main(int count, char **arguments) {
  char *growing = filled(6 * MIB, 4), *moving = filled(6 * MIB, 5), *ballast = filled(96 * MIB, 6);
  sigaltstack(&(stack_t){alternate, 0, sizeof alternate}, NULL);
  sigaction(SIGUSR1, &(struct sigaction){.sa_handler = ignore, .sa_flags = SA_ONSTACK | SA_RESTART}, NULL);
  int status, wrong = 0, is_interrupted = !strcmp(arguments[1], "interrupted"), child = fork();
  if (child) {
    for (; !waitpid(child, &status, is_interrupted ? WNOHANG : 0); usleep(200))
      kill(child, SIGUSR1), kill(child, SIGSTOP), kill(child, SIGCONT);
    return status != 0;
  }
  if (!is_interrupted) sigaltstack(&(stack_t){.ss_flags = SS_DISABLE}, NULL);
  if (!strcmp(arguments[1], "traced") && ptrace(PTRACE_TRACEME, 0, NULL, NULL)) return 2;
  long mask = strcmp(arguments[1], "blocked") ? 0 : -1, parameters[15] = {0};
  syscall(SYS_rt_sigprocmask, SIG_SETMASK, &mask, NULL, sizeof mask);
  memset(table, 7, sizeof table);

  for (int turn = 0; turn < LOCKS; turn++) wrong += bare(SYS_mlock, ballast + 90 * MIB, 1, 0, 0, NULL) != 0;
  say_remapped("grown", bare(SYS_mremap, growing, 6 * MIB, 12 * MIB, MREMAP_MAYMOVE, NULL), growing, 4);
  say_remapped("moved", bare(SYS_mremap, moving, 3 * MIB, 3 * MIB, MREMAP_MAYMOVE | MREMAP_FIXED, ballast), moving, 5);
  int has_ring = bare(SYS_io_uring_setup, (void *)1, (long)parameters, 0, 0, NULL) >= 0;

  for (size_t at = 0; at < sizeof table; at++) wrong += table[at] != 7;
  syscall(SYS_rt_sigprocmask, SIG_BLOCK, NULL, &mask, sizeof mask);
  printf("ring %d, mask %lx, %d wrong, %d changed registers\n", has_ring, mask, wrong, changed_registers);
}
