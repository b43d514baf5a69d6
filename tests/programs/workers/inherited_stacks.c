// Forks while other threads keep tables on their stacks, and one is inside dprintf, whose stream glibc lists from there.
// The child starts no thread. It uses much memory, reads those tables, and forks again.
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

#define KEEPERS 8
#define TABLE_BYTES 16384

static char *volatile tables[KEEPERS];
static sem_t filled;
static int ends[2];
void *volatile block;

static void *keep(void *number) {
    char table[TABLE_BYTES];
    tables[(size_t)number] = memset(table, 1, sizeof table);
    sem_post(&filled);
    for (;;) pause();
}

static void *print(void *unused) {
    dprintf(ends[1], "%4000000d", 1);
    return unused;
}

static int status_of_child(void) {
    int status;
    return wait(&status) < 0 ? -1 : status;
}

int main(void) {
    pthread_t thread;
    char byte;
    block = memset(malloc(64 << 20), 1, 64 << 20);
    sem_init(&filled, 0, 0);
    for (size_t number = 0; number < KEEPERS; number++) {
        pthread_create(&thread, NULL, keep, (void *)number);
        sem_wait(&filled);
    }
    if (pipe(ends) || pthread_create(&thread, NULL, print, NULL) || read(ends[0], &byte, 1) != 1) return 1;
    if (!fork()) {
        block = memset(malloc(128 << 20), 2, 128 << 20);
        int wrong = 0;
        for (int at = 0; at < KEEPERS * TABLE_BYTES; at++) wrong += tables[at / TABLE_BYTES][at % TABLE_BYTES] != 1;
        printf("%d wrong\n", wrong);
        fflush(stdout);
        _exit(fork() ? status_of_child() != 0 : 0);
    }
    printf("the child's status is %d\n", status_of_child());
    fflush(stdout);
    // `exit` would wait for the full pipe.
    _exit(0);
}
