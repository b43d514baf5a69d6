// Sets the handler of SIGSEGV that its argument names, and says whether tuned loops may still have buffers.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <execinfo.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

long *heap, *tables[4];
volatile int has_crashed;
sigjmp_buf target;
void (*callback)(int);

#define HANDLER(name) void name(int number, siginfo_t *info, void *context)

HANDLER(exits) { _exit(128 + number); }
HANDLER(aborts) { has_crashed = 1, fputs("crashed\n", stderr), abort(); }
HANDLER(traces) {
    void *frames[32];
    if (number == SIGSEGV) fprintf(stderr, "at %p\n", info->si_addr);
    backtrace_symbols_fd(frames, backtrace(frames, 32), 2);
    signal(number, SIG_DFL), raise(number);
}

HANDLER(reads) { _exit(*heap); }
HANDLER(reads_a_table) { _exit(*tables[number % 4]); }
HANDLER(saves) { write(1, heap, 8), _exit(0); }
HANDLER(jumps) { siglongjmp(target, 1); }
HANDLER(redirects) { ((ucontext_t *)context)->uc_mcontext.gregs[REG_RIP] += 2; }
HANDLER(calls_back) { callback(number); }
HANDLER(runs_destructors) { exit(1); }
__attribute__((noinline)) int first_of(long **table) { return **table; }
HANDLER(reads_in_a_callee) { _exit(first_of(tables) + 1); }

int main(int count, char **words) {
    sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = dlsym(RTLD_DEFAULT, words[1]), .sa_flags = SA_SIGINFO}, NULL);
    size_t (*may_reorder)(void *) = dlsym(RTLD_DEFAULT, "farside_may_reorder");
    puts(may_reorder(malloc(16 << 20)) ? "buffers" : "none");
}
