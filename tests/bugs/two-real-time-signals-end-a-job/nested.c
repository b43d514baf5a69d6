// A thread syncs, and so does its handler of SIGUSR1, which blocks SIGRTMIN. The program may queue no signal.
#include <farside.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

static volatile char *data;
static volatile int handled;

static void work(int unused) {
    for (mkdir("nested", 0700); !handled; farside_sync()) ++*data;
}
static void note(int unused) {
    if (++handled == 2) _exit(0);
}

int main(void) {
    struct sigaction working = {.sa_handler = work};
    sigaddset(&working.sa_mask, SIGRTMIN), sigaction(SIGUSR1, &working, NULL);
    signal(SIGRTMIN, note), signal(SIGRTMIN + 1, note), setrlimit(RLIMIT_SIGPENDING, &(struct rlimit){0, 0});
    data = malloc(16 << 20);
    for (mkdir("ready", 0700);; farside_sync()) ++*data;
}
