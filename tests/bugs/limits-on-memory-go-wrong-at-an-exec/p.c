// Limits its children's addresses while they start a local program. Then it limits its own, and fails to start one. It prints what goes wrong.
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

static const struct rlimit LIMIT = {4L << 30, 4L << 30};

static void start_locally(char *word) { execve("/proc/self/exe", (char *[]){"p", word, NULL}, (char *[]){"FARSIDE_CHILDREN=local", NULL}); }

static int is_lost(int spins, volatile int *is_starting) {
    int go[2], status, child = pipe(go) ?: fork();
    if (!child) dup2(go[0], 0), close(go[1]), *is_starting = 1, start_locally("check");
    while (!*is_starting) {}
    while (spins--) *is_starting = 0;
    prlimit(child, RLIMIT_AS, &LIMIT, NULL), close(go[0]), close(go[1]), wait(&status);
    return status != 0;
}

int main(int count, char **words) {
    struct rlimit own;
    if (count > 1) return getchar(), getrlimit(RLIMIT_AS, &own), own.rlim_cur != LIMIT.rlim_cur;
    int lost = 0, *is_starting = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    for (int round = 1; round <= 1000; round++) lost += is_lost(round * 100, is_starting);
    if (lost) dprintf(1, "%d of 1000 limits were lost\n", lost);
    if (fork()) return wait(NULL) < 0;
    static char too_long[1 << 20];
    setrlimit(RLIMIT_AS, &LIMIT), start_locally(memset(too_long, 'x', sizeof too_long - 1));
    if (mmap(NULL, 4096, PROT_READ, MAP_SHARED | MAP_ANONYMOUS, -1, 0) == MAP_FAILED) dprintf(1, "nothing can be mapped after a failed exec\n");
    _exit(0);
}
