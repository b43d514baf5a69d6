// Starts threads, or with an argument makes local mappings, until it is refused. Then it fills more heap than its budget.
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { TABLE = 160 << 20 };

static pthread_barrier_t barrier;

static void *nap(void *unused) {
    void *volatile block = malloc(100);
    free(block);
    pause();
    return unused;
}

static void *fill(void *table) {
    pthread_barrier_wait(&barrier);
    char *volatile bytes = memset(malloc(TABLE), 1, TABLE);
    printf("%s\n", memchr(bytes, 0, TABLE) ? "wrong" : "filled");
    exit(0);
    return table;
}

int main(int count, char **words) {
    pthread_t thread;
    int made = 0, file = open(words[0], O_RDONLY);
    pthread_barrier_init(&barrier, NULL, 2);
    if (pthread_create(&thread, NULL, fill, NULL)) return 2;
    if (count > 1) {
        while (mmap(NULL, 2 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 0) != MAP_FAILED) made++;
    } else {
        while (!pthread_create(&thread, NULL, nap, NULL)) made++;
    }
    if (made < 16) return 3;
    pthread_barrier_wait(&barrier);
    pause();
}
