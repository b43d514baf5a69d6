// As a container's first process, it sends SIGTERM to all. Each worker then starts a child, which must not get that signal.
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

enum { WORKERS = 32, ROUNDS = 20 };

// The end of `sent` says that the signal has gone to all.
static int work(const sigset_t *term, int sent[2]) {
  int status;
  sigset_t pending;
  close(sent[1]);
  sigwait(term, &status);
  if (!fork()) _exit(read(sent[0], &status, 1) || sigpending(&pending) || sigismember(&pending, SIGTERM));
  return wait(&status) < 0 || status;
}

int main(void) {
  int signalled = 0, status, sent[2];
  sigset_t term;
  if (getpid() != 1) return 2;
  sigemptyset(&term), sigaddset(&term, SIGTERM), sigprocmask(SIG_BLOCK, &term, NULL);
  for (int round = 0; round < ROUNDS && !pipe(sent); round++) {
    for (int worker = 0; worker < WORKERS; worker++)
      if (!fork()) _exit(work(&term, sent));
    kill(-1, SIGTERM);
    close(sent[0]), close(sent[1]);
    while (wait(&status) > 0) signalled += status != 0;
  }
  printf("%d were signalled\n", signalled);
}
