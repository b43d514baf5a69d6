// Runs hot loops on each kind of stack that a program can provide, and prints how many bytes of it each has used.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <ucontext.h>

enum { ROWS = 2000000, PICKS = 200000, STACK_BYTES = 1 << 20, PATTERN = 0x5a };

struct range {
    long first, count, spare[3];
};

long *next, *value, total;

static void leaf(void) {
    for (long k = 0; k < PICKS; k++) total += value[next[k * 8 % ROWS]];
}

__attribute__((noinline)) static void with_record(struct range range) {
    for (long k = range.first; k < range.count; k++) total += value[next[k * 9 % ROWS]] + range.spare[k % 3];
}
static void (*volatile const takes_record)(struct range) = with_record;
static void record_by_pointer(void) { takes_record((struct range){total & 1, PICKS}); }

__attribute__((noinline)) static long update(long step) {
    for (long k = 0; k < PICKS; k++) value[next[k * step % ROWS]] += k;
    return value[step];
}
static void direct_calls(void) { total += update(total % 5 + 3) * update(11); }

static void (*volatile const works[])(void) = {leaf, record_by_pointer, direct_calls};
static char *stack;

// What lies above its own frame is the kernel's and the C library's.
static void measure(void) {
    static long used_bytes[3];
    volatile char *end;
    __asm__("lea -8(%%rsp), %0" : "=r"(end));
    for (int work = 0; work < 3; work++) {
        volatile char *at = stack;
        while (at != end) *at++ = PATTERN;
        works[work]();
        for (at = stack; at != end && *at == PATTERN;) at++;
        used_bytes[work] = (end - at + 7) / 8 * 8;
    }
    printf("%ld\n%ld\n%ld\n", used_bytes[0], used_bytes[1], used_bytes[2]);
}
static void handle(int unused) { measure(); }
static void *start(void *unused) { return measure(), NULL; }

void call_on_stack(void (*function)(void), char *top);
__asm__(".text; .globl call_on_stack; call_on_stack: push %rbp; mov %rsp, %rbp; mov %rsi, %rsp; call *%rdi; leave; ret");

static void on_fiber(void) {
    static ucontext_t home, fiber;
    getcontext(&fiber), fiber.uc_link = &home, fiber.uc_stack = (stack_t){stack, 0, STACK_BYTES};
    makecontext(&fiber, measure, 0), swapcontext(&home, &fiber);
}

static void *on_local_fiber(void *unused) {
    char local[STACK_BYTES];
    return stack = local, on_fiber(), NULL;
}

int main(void) {
    next = malloc(ROWS * sizeof *next), value = malloc(ROWS * sizeof *value);
    for (long row = 0; row < ROWS; row++) next[row] = (row * 0x9e3779b1 + 7) % ROWS, value[row] = row;
    _Alignas(4096) static char global[STACK_BYTES];
    stack = global;

    on_fiber();
    call_on_stack(measure, stack + STACK_BYTES);
    sigaltstack(&(stack_t){stack, 0, STACK_BYTES}, NULL);
    sigaction(SIGUSR1, &(struct sigaction){.sa_handler = handle, .sa_flags = SA_ONSTACK}, NULL), raise(SIGUSR1);

    pthread_t thread;
    pthread_attr_t attributes;
    pthread_attr_init(&attributes), pthread_attr_setstack(&attributes, stack, STACK_BYTES);
    pthread_create(&thread, &attributes, start, NULL), pthread_join(thread, NULL);
    pthread_create(&thread, NULL, on_local_fiber, NULL), pthread_join(thread, NULL);
    on_local_fiber(NULL);
}
