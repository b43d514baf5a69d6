// Threads run on the stacks that they are given, as a collector that scans those relies on, while the rest of the heap pages.
#define _GNU_SOURCE
#include "positions.h"
#include <pthread.h>

enum { THREADS = 24 };
static pthread_barrier_t turn;
static _Thread_local long own;
static struct stack { char *low; size_t bytes; } stacks[THREADS];

static void *work(void *argument) {
    struct stack *volatile root = argument;
    CHECK((size_t)((char *)&root - root->low) < root->bytes);
    own = (long)argument;
    if (root == stacks) crowd();
    free(memset(malloc(MIB), 1, MIB));
    pthread_barrier_wait(&turn), pthread_barrier_wait(&turn);
    if (root == stacks) {
        int status;
        if (!fork()) _exit(own != (long)root);
        CHECK(wait(&status) > 0 && status == 0);
    }
    CHECK(own == (long)root);
    return root;
}

static void run_threads(void) {
    pthread_t threads[THREADS];
    pthread_attr_t attributes;
    pthread_attr_init(&attributes);
    for (int i = 0; i < THREADS; i++) {
        CHECK(!pthread_attr_setstack(&attributes, stacks[i].low, stacks[i].bytes));
        CHECK(!pthread_create(threads + i, &attributes, work, stacks + i));
    }
    pthread_barrier_wait(&turn);
    for (struct stack *root = stacks; root < stacks + THREADS; root++) CHECK(memmem(root->low + root->bytes - 32768, 32768, &root, sizeof root));
    pthread_barrier_wait(&turn);
    void *result;
    for (int i = 0; i < THREADS; i++) CHECK(!pthread_join(threads[i], &result) && result == stacks + i);
}

int main(void) {
    become("worker");
    // A third are large mappings with a guard page. The others are blocks, which need not begin at a page.
    for (int i = 0; i < THREADS; i++) {
        size_t bytes = (size_t[]){16 * MIB, 100000, 700000}[i % 3];
        stacks[i] = (struct stack){i % 3 ? (char *)malloc(bytes + 64) + 64 : map(bytes), bytes};
        CHECK(i % 3 || !mprotect(stacks[i].low, PAGE, PROT_NONE));
        stacks[i].low[bytes - 1] = 1;
    }
    crowd();
    become("child");
    pthread_barrier_init(&turn, NULL, THREADS + 1);
    run_threads(), run_threads();
    for (int i = 0; i < THREADS; i++) i % 3 ? free(stacks[i].low - 64) : CHECK(!munmap(stacks[i].low, stacks[i].bytes));
    crowd();
    puts("done");
}
