// A loop faults on a protected page. The handler lets another fiber run the same loop, opens the page, and returns.
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <ucontext.h>

static long rows, *table, others;
static char stack[1 << 20], open_page[4096], *page;
static ucontext_t handler, fiber;

__attribute__((noinline)) long sum(const char *weights) {
    long total = 0;
    for (long at = 0; at < rows; at++) total += table[at * 1000003 % rows] + weights[at % 4096];
    return total;
}
static void run(void) { others = sum(open_page); }
static void handle(int number) { swapcontext(&handler, &fiber), mprotect(page, 4096, PROT_READ); }

int main(int count, char **words) {
    rows = atol(words[1]), table = malloc(rows * sizeof *table);
    for (long at = 0; at < rows; at++) table[at] = at;
    page = mmap(NULL, 4096, count > 2 ? PROT_NONE : PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    static char for_signals[1 << 18];
    sigaltstack(&(stack_t){for_signals, 0, sizeof for_signals}, NULL);
    sigaction(SIGSEGV, &(struct sigaction){.sa_handler = handle, .sa_flags = SA_ONSTACK}, NULL);
    getcontext(&fiber), fiber.uc_link = &handler, fiber.uc_stack = (stack_t){stack, 0, sizeof stack};
    makecontext(&fiber, run, 0);
    long total = sum(page);
    printf("%ld %ld\n", total, others);
}
