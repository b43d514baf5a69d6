// A signal handler calls the same helper as a hot loop, on a small stack of its own.

#include <assert.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/auxv.h>
#include <sys/time.h>
#include <unistd.h>

enum { PAGE = 4096, HANDLER_BYTES = 2048, TICK_US = 500 };

static atomic_ulong *counters;
static size_t counter_count;
static atomic_ulong ticks;
static _Alignas(PAGE) char stack[16 * PAGE];

static uint64_t mix(uint64_t x) {
    x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
    x = (x ^ x >> 27) * 0x94d049bb133111eb;
    return x ^ x >> 31;
}

__attribute__((noinline)) static void count(uint64_t key) { counters[mix(key) % counter_count]++; }

static void arm(void) { setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = TICK_US}, NULL); }

static void tick(int number) {
    count(~ticks++);
    arm();
}

int main(int argument_count, char **arguments) {
    assert(argument_count == 3);
    counter_count = strtoul(arguments[1], NULL, 10);
    size_t rows = strtoul(arguments[2], NULL, 10);
    counters = malloc(counter_count * sizeof *counters);
    for (size_t i = 0; i < counter_count; i++) atomic_init(&counters[i], 1);

    size_t bytes = getauxval(AT_MINSIGSTKSZ) + HANDLER_BYTES, below = sizeof stack - bytes;
    sigaltstack(&(stack_t){.ss_sp = stack + below, .ss_size = bytes}, NULL);
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick, .sa_flags = SA_ONSTACK | SA_RESTART}, NULL);
    arm();
    for (size_t row = 0; row < rows; row++) {
        counters[mix(row) % counter_count]++;
        count(row);
    }
    signal(SIGALRM, SIG_IGN);

    for (size_t i = 0; i < below; i++) assert(stack[i] == 0);
    uint64_t sum = 0;
    for (size_t i = 0; i < counter_count; i++) sum += atomic_load_explicit(&counters[i], memory_order_relaxed);
    printf("%lu\n", sum - ticks);
}
