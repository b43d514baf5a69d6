// Fills the cluster, forks a child that only waits, and rewrites its heap when a file appears.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>
#define BYTES (96 << 20)
void *volatile filler;
static int holds(const char *heap, char value) {
    for (size_t at = 0; at < BYTES; at += 4096) if (heap[at] != value) return 0;
    return 1;
}
int main(int count, char **words) {
    setvbuf(stdout, 0, _IOLBF, 0);
    char *volatile heap = malloc(BYTES), byte;
    memset(heap, 1, BYTES);
    int ends[2], status, forks = count < 3;
    if (pipe(ends)) return 2;
    if (forks && !fork()) _exit(read(ends[0], &byte, 1) != 1 || !holds(heap, 1));
    for (size_t bytes = 16 << 20; bytes >= 2 << 20; bytes /= 2) while ((filler = malloc(bytes)));
    if (!holds(heap, 1) || !holds(heap, 1)) return 3;  // This leaves no line dirty.
    puts("full");
    while (access(words[1], F_OK)) usleep(50000);
    memset(heap, 2, BYTES);
    if (forks && (write(ends[1], "", 1) != 1 || wait(&status) < 0 || status)) return 3;
    puts(holds(heap, 2) ? "right" : "wrong");
}
