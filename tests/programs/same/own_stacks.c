// Recursions that a hot loop calls. Then each fills all but 4 KiB of several stacks that Farside cannot make larger.
//
//   own_stacks NODES [FRAME_BYTES...]
//
// Without the bytes that each recursion takes for a level, it prints those.
#define _GNU_SOURCE
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <threads.h>
#include <ucontext.h>

enum { STACK_BYTES = 192 << 10, SPARE_BYTES = 4 << 10, RECURSIONS = 6, HANDLER_BYTES = 16 << 10 };

struct node {
    struct node *below;
    unsigned long entries, value;
    char name[24];
};
struct record {
    long words[5];
};
static struct node *nodes;
static long count, frame_bytes[RECURSIONS];
static char *deepest;

__attribute__((noinline)) static long bottom(void) { return deepest = __builtin_frame_address(0), 1; }

// The stock compiler finds it too large to inline.
unsigned long digest(unsigned long name) {
    char path[120];
    unsigned long hash = snprintf(path, sizeof path, "entry-%lu", name) + path[6];
#pragma clang loop unroll(full)
    for (int round = 0; round < 40; round++) hash = (hash ^ hash >> 29) * (0x9e3779b97f4a7c15 + 2 * round);
    return hash;
}

static long walk(const struct node *node) {
    unsigned long hash = node->below ? walk(node->below) : bottom();
    for (unsigned long i = 0; i < node->entries; i++) hash = hash * 3 + digest(node->value + i);
    return hash;
}

static long search(const struct node *node) {
    return node->below && strcmp(node->name, node->below->name + 1) ? search(node->below) / 2 + node->value : bottom();
}

static long by_pointer(const struct node *node);
static long (*volatile const pointer)(const struct node *) = by_pointer;
static long by_pointer(const struct node *node) {
    unsigned long hash = node->below ? pointer(node->below) : bottom();
    for (unsigned long i = 0; i < node->entries; i++) hash = hash * 5 + digest(node->value + i);
    return hash;
}

// No compiler sees this cycle.
static long by_library(const struct node *node);
static int compare(const void *node, const void *result) { return *(long *)result = by_library(node), 0; }
static void *(*volatile const find)(const void *, const void *, size_t, size_t, __compar_fn_t) = bsearch;
__attribute__((noinline)) static long by_library(const struct node *node) {
    long result;
    if (!node->below || !strcmp(node->name, node->below->name + 1)) return bottom();
    return find(node->below, &result, 1, sizeof result, compare), result / 2 + node->value;
}

// These two have arguments on the stack.
__attribute__((noinline)) static struct record with_record(const struct node *node, struct record record) {
    if (!node->below || !strcmp(node->name, node->below->name + 1)) return record.words[1] += bottom(), record;
    record.words[node->value % 5] += node->value;
    struct record result = with_record(node->below, record);
    return result.words[0] += record.words[2], result;
}
static long records(const struct node *node) {
    struct record result = with_record(node, (struct record){{1, 2, 3, 4, 5}});
    return result.words[0] * 7 + result.words[1] * 3 + result.words[4];
}

__attribute__((noinline)) long with_many(const struct node *node, long a, long b, long c, long d, long e, long f, long g) {
    if (!node->below || !strcmp(node->name, node->below->name + 1)) return bottom() + a + 2 * f + 3 * g;
    return with_many(node->below, g, a, b, c, d, e, f + node->value) / 2 + g;
}
static long many(const struct node *node) { return with_many(node, 1, 2, 3, 4, 5, 6, node->value); }

static long (*const volatile recursions[])(const struct node *) = {walk, search, by_pointer, by_library, records, many};

// Node 0 is the last of a chain, and each other leads to the one before.
static long descend(int which, long depth) { return recursions[which](&nodes[depth]); }

static long sums[RECURSIONS], used_bytes[RECURSIONS];

static int fill(void *unused) {
    for (int which = 0; which < RECURSIONS; which++) {
        sums[which] = descend(which, (STACK_BYTES - SPARE_BYTES) / frame_bytes[which]);
        used_bytes[which] = (char *)__builtin_frame_address(0) - deepest;
    }
    return 0;
}
static void *fill_thread(void *unused) { return fill(NULL), NULL; }
static void fill_handler(int unused) { fill(NULL); }

static void report(const char *stack) {
    for (int which = 0; which < RECURSIONS; which++)
        printf("%s %d: %ld, %s\n", stack, which, sums[which], used_bytes[which] > STACK_BYTES ? "overflows" : "fits");
}

static void on_fiber(char *stack, const char *name) {
    ucontext_t caller, fiber;
    getcontext(&fiber);
    fiber.uc_stack = (stack_t){.ss_sp = stack, .ss_size = STACK_BYTES}, fiber.uc_link = &caller;
    makecontext(&fiber, (void (*)(void))fill_handler, 1, 0);
    swapcontext(&caller, &fiber), report(name);
}

static void on_signal_stack(char *stack, const char *name) {
    sigaltstack(&(stack_t){.ss_sp = stack, .ss_size = STACK_BYTES + HANDLER_BYTES}, NULL);
    sigaction(SIGUSR1, &(struct sigaction){.sa_handler = fill_handler, .sa_flags = SA_ONSTACK}, NULL);
    raise(SIGUSR1), report(name);
    sigaltstack(&(stack_t){.ss_flags = SS_DISABLE}, NULL);
}

static void *with_local_stack(void *is_fiber) {
    char stack[STACK_BYTES + HANDLER_BYTES];
    return is_fiber ? on_fiber(stack, "local fiber") : on_signal_stack(stack, "local signal stack"), NULL;
}

int main(int argc, char **argv) {
    count = atol(argv[1]), nodes = malloc(count * sizeof *nodes);
    for (long i = 0; i < count; i++) nodes[i] = (struct node){i ? &nodes[0] : NULL, i % 2, i, "node"};
    long sum = 0;
    for (long i = 0; i < count; i++) sum += descend(i % RECURSIONS, (i * 0x9e3779b97f4a7c15 >> 20) % count);
    for (long i = 1; i < count; i++) nodes[i].below = &nodes[i - 1];

    for (int which = 0; which < RECURSIONS; which++) {
        char *shallow = (descend(which, 0), deepest);
        descend(which, 1200);
        if (argc == 2) printf("%ld\n", (shallow - deepest + 1199) / 1200);
        else frame_bytes[which] = atol(argv[2 + which]);
    }
    if (argc == 2) return !sum;

    // It has room to overflow, so that all the results are printed.
    size_t bytes = 32 * STACK_BYTES;
    char *top = (char *)mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0) + bytes;
    on_fiber(top - STACK_BYTES, "fiber");
    on_signal_stack(top - STACK_BYTES - HANDLER_BYTES, "signal stack");

    pthread_t thread;
    pthread_attr_t attributes;
    pthread_attr_init(&attributes), pthread_attr_setstack(&attributes, top - 2 * STACK_BYTES, 2 * STACK_BYTES);
    pthread_create(&thread, &attributes, fill_thread, NULL), pthread_join(thread, NULL), report("given stack");
    thrd_create(&thread, fill, NULL), thrd_join(thread, NULL), report("thrd_create");
    fflush(stdout);
    pthread_create(&thread, NULL, with_local_stack, NULL), pthread_join(thread, NULL);
    with_local_stack(&thread);
}
