// Takes the steps that its arguments name. After `fork` the child goes on, and the parent says how that has ended.
#define _GNU_SOURCE
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PAGE = 4096, HEAP = 96 << 20, NOBODY = 65534 };

static void *nothing(void *unused) { return unused; }

// Prints the pages that are in use, or overwrites the shared ones.
static void visit_memory(int overwrites) {
    FILE *maps = fopen("/proc/self/maps", "r");
    for (char line[PAGE], rights[5], *start, *end; fgets(line, sizeof line, maps);) {
        sscanf(line, "%p-%p %4s", &start, &end, rights);
        if (overwrites && !strcmp(rights, "rw-s")) memset(start, 3, end - start);
        if (overwrites || strncmp(rights, "rw", 2) || end - start > 1 << 30) continue;
        for (unsigned char is_used; start < end; start += PAGE)
            if (!mincore(start, PAGE, &is_used) && is_used & 1 && write(1, start, PAGE) != PAGE) exit(2);
    }
}

// Says to the job what a child says if it cannot be served.
static void complain(pid_t job) {
    for (int socket = 3; socket < 1 << 16; socket++) {
        struct ucred peer;
        if (getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &(socklen_t){sizeof peer})) continue;
        if ((peer.pid == job || peer.pid == getppid()) && write(socket, (long[]){8, 1, 0}, 3 * sizeof(long)) > 0) pause();
    }
}

int main(int count, char **steps) {
    char *volatile heap = NULL;
    pid_t job = getpid();
    while (*++steps) {
        pthread_t thread;
        int status;
        if (!strcmp(*steps, "grow")) heap = memset(malloc(HEAP), 1, HEAP);
        if (!strcmp(*steps, "check") && memchr(heap, 0, HEAP)) return 1;
        if (!strcmp(*steps, "thread") && (pthread_create(&thread, NULL, nothing, NULL) || pthread_join(thread, NULL))) return 2;
        if (!strcmp(*steps, "nobody") && setuid(NOBODY)) return 2;
        if (!strcmp(*steps, "exec")) return execv("/proc/self/exe", steps);
        if (!strcmp(*steps, "print")) visit_memory(0);
        if (!strcmp(*steps, "overwrite")) visit_memory(1);
        if (!strcmp(*steps, "complain")) complain(job);
        if (!strcmp(*steps, "fork") && fork()) return wait(&status), fprintf(stderr, "child: %d\n", status), 0;
    }
}
