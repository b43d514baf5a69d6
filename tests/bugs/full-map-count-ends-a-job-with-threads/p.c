// p MAPPINGS: makes so many mappings, or as many as the kernel allows. Threads that have been idle then allocate, and sweep the heap.
#include <malloc.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

enum { PAGE = 4096, THREADS = 16, PART = 8 << 20 };
static pthread_barrier_t barrier;

static void *work(void *part) {
    pthread_barrier_wait(&barrier), pthread_barrier_wait(&barrier);
    void *volatile block = malloc(100);
    memset(part, 2, PART);
    pthread_barrier_wait(&barrier);
    return block;
}

int main(int count, char **words) {
    pthread_t threads[THREADS];
    mallopt(M_ARENA_MAX, 1), pthread_barrier_init(&barrier, NULL, THREADS + 1);
    for (int i = 0; i < THREADS; i++) pthread_create(&threads[i], NULL, work, memset(malloc(PART), 1, PART));
    pthread_barrier_wait(&barrier);
    long pages = atol(words[1]);
    char *space = mmap(NULL, pages * PAGE, PROT_READ, MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    for (long page = 0; page < pages && !mprotect(space + page * PAGE, PAGE, PROT_NONE);) page += 2;
    pthread_barrier_wait(&barrier), pthread_barrier_wait(&barrier);
    munmap(space, pages * PAGE);
    void *block = space;
    for (int i = 0; i < THREADS && block; i++) pthread_join(threads[i], &block);
    return !block;
}
