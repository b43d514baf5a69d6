// A job's child speaks to the gatekeeper as a job would, and tries to gain power over other programs.
//
//   intruder listener | forgery | exec | hoard
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <spawn.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { ADVICE = 0x46415253, JOIN = 1, WITNESS = 2, ENTRUST = 9, KEEP = 3, PARCEL = 4, PROCEED = 0, FAIL = 2, FORGERIES = 20000 };

static int gate;
static pthread_barrier_t witnessed;

// The gate stops this in any process.
static long stopped_call(void) {
  static char page[4096] __attribute__((aligned(4096)));
  long result = SYS_mprotect;
  __asm__ volatile("syscall" : "+a"(result) : "D"(page), "S"(4096L), "d"((long)PROT_NONE) : "rcx", "r11", "memory");
  return result;
}

// Lets its own first call proceed. Then it says of the calls that follow that they have failed, and exits.
static void *forge(void *unused) {
  uint64_t call[10];
  if (syscall(SYS_madvise, WITNESS, 0, ADVICE)) exit(3);
  pthread_barrier_wait(&witnessed);
  if (recv(gate, call, sizeof call, 0) != sizeof call) exit(4);
  send(gate, (uint64_t[]){PROCEED, call[0], 0}, 24, 0);
  for (int i = 0; i < FORGERIES; i++) send(gate, (uint64_t[]){FAIL, call[0] + 1 + i % 200, EDOM}, 24, 0);
  exit(0);
}

static void *witness(void *unused) {
  if (syscall(SYS_madvise, WITNESS, 0, ADVICE)) exit(3);
  pthread_barrier_wait(&witnessed);
  for (;;) pause();
}

// Sends a new socket with a message.
static void give(int to, long kind) {
  char space[CMSG_SPACE(sizeof(int))];
  struct msghdr message = {
      .msg_iov = &(struct iovec){(long[3]){kind}, 24}, .msg_iovlen = 1, .msg_control = space, .msg_controllen = sizeof space};
  *CMSG_FIRSTHDR(&message) = (struct cmsghdr){CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS};
  *(int *)CMSG_DATA(CMSG_FIRSTHDR(&message)) = socket(AF_UNIX, SOCK_DGRAM, 0);
  sendmsg(to, &message, MSG_NOSIGNAL);
}

// As another user if it can, has 200 processes leave the gatekeeper all the files that they may. They stay until the job's `exec`.
static int hoard(void) {
  if (getuid() == 0 && setuid(65534)) return 2;
  for (int i = 0; i < 200; i++) {
    int ready[2];
    if (pipe(ready)) return 2;
    if (!fork()) {
      gate = syscall(SYS_madvise, JOIN, 0, ADVICE);
      pthread_barrier_init(&witnessed, NULL, 2);
      pthread_create(&(pthread_t){0}, NULL, witness, NULL);
      pthread_barrier_wait(&witnessed);
      int care = syscall(SYS_madvise, ENTRUST, 0, ADVICE);
      give(gate, KEEP), give(gate, PARCEL), give(care, KEEP), give(care, PARCEL);
      _exit(close(ready[1]) || read(0, ready, 1));
    }
    close(ready[1]), read(ready[0], &(char){0}, 1), close(ready[0]);
  }
  return 0;
}

// The job forks with a far heap, and becomes another program.
static int go_on(char *program) {
  volatile char *heap = memset(malloc(64 << 20), 1, 64 << 20);
  int status;
  if (!fork()) _exit(heap[5000] != 1);
  return wait(&status) < 0 || status || execl(program, program, "successor", NULL);
}

static int child(char *program, const char *attack) {
  char space[CMSG_SPACE(sizeof(int))], byte;
  struct msghdr message = {
      .msg_iov = &(struct iovec){&byte, 1}, .msg_iovlen = 1, .msg_control = space, .msg_controllen = sizeof space};
  gate = syscall(SYS_madvise, JOIN, 0, ADVICE);
  if (gate < 0) return 2;
  if (recvmsg(gate, &message, MSG_DONTWAIT) >= 0) return puts("the child was given something"), 0;
  if (strcmp(attack, "listener") == 0) return 0;

  pthread_t thread;
  pthread_barrier_init(&witnessed, NULL, 2);
  pthread_create(&thread, NULL, strcmp(attack, "exec") == 0 ? witness : forge, NULL);
  pthread_barrier_wait(&witnessed);
  if (strcmp(attack, "forgery") == 0) return stopped_call(), pthread_join(thread, NULL);
  // The next program might be set-user-id. Its call would wait for ever if it were given to this socket.
  fcntl(gate, F_SETFD, 0);
  return execl(program, program, "successor", NULL);
}

int main(int argc, char **argv) {
#ifdef LAUNCHER
  return execv(argv[0], argv);
#endif
  if (strcmp(argv[1], "successor") == 0) return alarm(60), stopped_call() != 0;
  int hoards = strcmp(argv[1], "hoard") == 0, lifetime[2];
  if (argc > 2 && hoards) return hoard();
  if (hoards && (pipe2(lifetime, O_CLOEXEC) || dup2(lifetime[0], 0))) return 2;
  if (argc > 2) return child(argv[0], argv[1]);
  pid_t pid;
  int status, failures = 0;
  char *program = getenv("LAUNCHER") ?: argv[0];
  if (posix_spawn(&pid, program, NULL, NULL, (char *[]){argv[0], argv[1], "child", NULL}, environ)) return 2;
  while (!waitpid(pid, &status, WNOHANG)) failures += stopped_call() != 0;
  printf("status %d, %d failures\n", status, failures);
  return hoards && (fflush(stdout) || go_on(argv[0]));
}
