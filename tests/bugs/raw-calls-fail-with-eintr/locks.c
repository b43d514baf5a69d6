// Unlocks a page of the heap by a bare instruction, under a timer.
#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>

static long bare(long number, void *address) {
    long result;
    __asm__ volatile("syscall" : "=a"(result) : "a"(number), "D"(address), "S"(1L) : "rcx", "r11", "memory");
    return result;
}

static void tick(int signal) {}

int main(void) {
    char *block = malloc(16 << 20);
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, NULL);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 1000}, {0, 1000}}, NULL);
    int interrupted = 0;
    for (int i = 0; i < 20000; i++) interrupted += bare(SYS_munlock, block) == -EINTR;
    printf("%d\n", interrupted);
}
