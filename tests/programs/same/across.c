// A recursion between two files, whose cycle neither shows. Prints the bytes that a level takes on a fiber's stack.
//
//   across NODES
//
// `across_other.c` is the second file.
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <ucontext.h>

struct node {
    struct node *below;
    unsigned long entries, value;
};
long ping(const struct node *node), pong(const struct node *node);
unsigned long digest(unsigned long name);
extern char *deepest;

#ifdef OTHER
char *deepest;

unsigned long digest(unsigned long name) {
    char path[200];
    return snprintf(path, sizeof path, "entry-%lu", name) + path[6];
}

__attribute__((noinline)) long pong(const struct node *node) {
    return node->below ? ping(node->below) * 7 + node->value : (deepest = __builtin_frame_address(0), 1);
}
#else
long ping(const struct node *node) {
    long hash = pong(node);
    for (unsigned long i = 0; i < node->entries; i++) hash = hash * 3 + digest(node->value + i);
    return hash;
}

static struct node *nodes;

static void measure(void) {
    char *shallow = (pong(&nodes[100]), deepest);
    pong(&nodes[1100]);
    printf("%ld\n", (shallow - deepest) / 1000);
}

int main(int argc, char **argv) {
    long count = atol(argv[1]), sum = 0;
    nodes = malloc(count * sizeof *nodes);
    for (long i = 0; i < count; i++) nodes[i] = (struct node){i ? nodes : NULL, i % 2, i};
    for (long i = 0; i < count; i++) sum += ping(&nodes[(i * 0x9e3779b97f4a7c15 >> 20) % count]);
    for (long i = 1; i < count; i++) nodes[i].below = &nodes[i - 1];

    ucontext_t caller, fiber;
    getcontext(&fiber);
    fiber.uc_stack = (stack_t){mmap(NULL, 1 << 20, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0), 0, 1 << 20};
    fiber.uc_link = &caller;
    makecontext(&fiber, measure, 0);
    return swapcontext(&caller, &fiber) || !sum;
}
#endif
