// Stops a child whose second thread writes a large array to a file again and again, and waits for each stop.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#ifndef STOPS
#define STOPS 4
#endif

enum { BYTES = 128 << 20, PIECE = 8 << 20 };
static volatile long *pieces;

static void *save(void *array) {
    for (int file = fileno(tmpfile());; ++*pieces)
        if (pwrite(file, (char *)array + *pieces * PIECE % BYTES, PIECE, 0) != PIECE) exit(2);
}

int main(void) {
    pieces = mmap(NULL, sizeof *pieces, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    pid_t child = fork();
    pthread_t thread;
    if (!child) return pthread_create(&thread, NULL, save, memset(malloc(BYTES), 1, BYTES)) || pthread_join(thread, NULL);
#ifdef WAITS
    while (!*pieces) usleep(1000);
    puts("ready"), fflush(stdout), getchar();
#endif
    for (int stop = 0, status; stop < STOPS; stop++) {
        for (long before = *pieces; *pieces == before;) usleep(1000);
        if (kill(child, SIGSTOP) || waitpid(child, &status, WUNTRACED) != child || !WIFSTOPPED(status)) return 1;
        kill(child, SIGCONT);
    }
    return kill(child, SIGKILL) || wait(NULL) != child;
}
