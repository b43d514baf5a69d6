// Changes its user in the way that its argument names, under a fast timer whose handler lacks SA_RESTART, and counts the failures.
#define _GNU_SOURCE
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

enum { NOBODY = 65534, ROUNDS = 500, HEAP = 96 << 20 };

static void tick(int signal) {}

static void *idle(void *unused) {
    for (;;) pause();
}

int main(int count, char **words) {
    int status, failures = 0;
    pthread_t thread;
    if (strstr(words[1], "child")) {
        char *volatile heap = memset(malloc(HEAP), 1, HEAP);
        if (fork()) return wait(&status) < 0 || status;
    }
    for (int i = 0; strstr(words[1], "threads") && i < 3; i++) pthread_create(&thread, NULL, idle, NULL);
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, NULL);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 300}, {0, 300}}, NULL);
    for (int i = 0; i < ROUNDS; i++) {
        if (strstr(words[1], "real")) failures += setresuid(NOBODY, -1, -1) || getuid() != NOBODY || setresuid(0, -1, -1);
        else failures += seteuid(NOBODY) || seteuid(0) || setuid(0);
    }
    printf("%d failures\n", failures);
}
