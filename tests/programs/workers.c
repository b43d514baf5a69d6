// workers MIB GENERATIONS: each generation fills a large block, small ones and a mapping, and forks the next. That checks all that it
// has inherited, although its parent overwrites its own meanwhile.
#define _GNU_SOURCE
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#define CHECK(truth) ((truth) || (printf("WRONG at line %d\n", __LINE__), exit(1), 0))
enum { MAPPED_WORDS = 1 << 18, NODES = 100000 };

typedef struct Node {
    struct Node *next;
    uint64_t value;
} Node;
static struct Heap {
    volatile uint64_t *block, *mapping;
    Node *list;
} heaps[16];
static size_t words;

static uint64_t value(uint64_t seed, size_t index) { return (index + (seed << 40)) * 0x9e3779b97f4a7c15; }

static void fill(struct Heap *heap, uint64_t seed) {
    for (size_t index = 0; index < words; index++) heap->block[index] = value(seed, index);
    for (size_t index = 0; index < MAPPED_WORDS; index++) heap->mapping[index] = value(seed, index);
    size_t index = 0;
    for (Node *node = heap->list; node; node = node->next) node->value = value(seed, index++);
}

static void check(struct Heap *heap, uint64_t seed) {
    for (size_t index = 0; index < words; index++) CHECK(heap->block[index] == value(seed, index));
    for (size_t index = 0; index < MAPPED_WORDS; index++) CHECK(heap->mapping[index] == value(seed, index));
    size_t index = 0;
    for (Node *node = heap->list; node; node = node->next) CHECK(node->value == value(seed, index++));
    CHECK(index == NODES);
}

// Keeps the allocator's locks busy during forks, and during a worker's start.
static void *churn(void *unused) {
    for (size_t turn = 0;; turn++) {
        volatile char *block = malloc(1 + turn * 4099 % 200000);
        *block = 1;
        free((void *)block);
        if (turn % 64 == 0) usleep(100);
    }
    return unused;
}

int main(int argc, char **argv) {
    words = (size_t)atoi(argv[1]) << 17;
    for (int own = 0, last = atoi(argv[argc - 1]) - 1;; own++) {
        struct Heap *heap = &heaps[own];
        for (int thread = 0; thread < 2; thread++) pthread_create(&(pthread_t){0}, NULL, churn, NULL);
        CHECK(heap->block = malloc(8 * words));
        heap->mapping = mmap(NULL, 8 * MAPPED_WORDS, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        for (size_t index = 0; index < NODES; index++) {
            Node *node = malloc(sizeof *node);
            node->next = heap->list, heap->list = node;
        }
        fill(heap, own);
        if (own < last && fork() == 0) continue;

        fill(heap, 100 + own);
        for (struct Heap *older = heaps; older < heap; older++) {
            older->mapping = mremap((void *)older->mapping, 8 * MAPPED_WORDS, 16 * MAPPED_WORDS, MREMAP_MAYMOVE);
            older->list = realloc(older->list, 1 << 20);
            check(older, older - heaps);
            volatile uint64_t *page = (void *)((uintptr_t)older->block + 4095 & -4096);
            CHECK(madvise((void *)page, 4096, MADV_DONTNEED) == 0 && page[1] == 0);
            free((void *)older->block);
        }
        int status = 0;
        CHECK(own == last || (wait(&status) > 0 && status == 0));
        check(heap, 100 + own);
        CHECK(system("true") == 0);
        printf("ok %d\n", own);
        return 0;
    }
}
