// Runs a case in the process that POSITION names: `first`, a forked `child` that has inherited its memory, or a `worker` with its own.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PAGE = 4096, MIB = 1 << 20 };
#define CHECK(test) ((test) ? (void)0 : (fprintf(stderr, "%s:%d: %s\n", __FILE__, __LINE__, #test), _exit(1)))

static char *map(size_t bytes) {
    char *start = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    CHECK(start != MAP_FAILED);
    return start;
}

// Pushes everything else out of a budget of 96 MiB.
static void crowd(void) {
    volatile char *ballast = map(128 * MIB);
    for (size_t at = 0; at < 128 * MIB; at += PAGE) ballast[at] = 1;
    munmap((void *)ballast, 128 * MIB);
}

// If that is the position, it returns only in a child, whose status becomes this process's.
static void become(const char *position) {
    int status;
    if (strcmp(getenv("POSITION"), position) || (crowd(), !fork())) return;
    wait(&status);
    _exit(WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status));
}
