// Prints the bytes of a fiber's stack that a level of a recursion takes. Argument: the number of nodes.
#include <search.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <ucontext.h>

struct node { struct node *below; unsigned long entries, value; };
static struct node *nodes;
static char *deepest;

// The stock compiler finds it too large to inline.
unsigned long digest(unsigned long name) {
    char path[200];
    unsigned long hash = snprintf(path, sizeof path, "entry-%lu", name) + path[6];
#pragma clang loop unroll(full)
    for (int round = 0; round < 40; round++) hash = (hash ^ hash >> 29) * (0x9e3779b97f4a7c15 + 2 * round);
    return hash;
}

static int walk(const void *key, const void *result) {
    const struct node *node = key;
    if (node->below) lfind(node->below, result, &(size_t){1}, sizeof(long), walk);
    else deepest = __builtin_frame_address(0);
    for (unsigned long i = 0; i < node->entries; i++) *(long *)result += digest(node->value + i);
    return 0;
}

static long sum;

static void measure(void) {
    char *shallow = (walk(&nodes[100], &sum), deepest);
    walk(&nodes[1100], &sum);
    printf("%ld\n", (shallow - deepest) / 1000);
}

int main(int argc, char **argv) {
    long count = atol(argv[1]);
    nodes = malloc(count * sizeof *nodes);
    for (long i = 0; i < count; i++) nodes[i] = (struct node){i ? nodes : NULL, i % 2, i};
    for (long i = 0; i < count; i++) walk(&nodes[(i * 0x9e3779b97f4a7c15 >> 20) % count], &sum);
    for (long i = 1; i < count; i++) nodes[i].below = &nodes[i - 1];

    ucontext_t caller, fiber;
    getcontext(&fiber);
    fiber.uc_stack = (stack_t){mmap(NULL, 1 << 20, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0), 0, 1 << 20};
    fiber.uc_link = &caller;
    makecontext(&fiber, measure, 0);
    return swapcontext(&caller, &fiber);
}
