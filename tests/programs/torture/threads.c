// Signals, threads that come and go, and stacks and libraries in unusual places.
#include "torture.h"

#include <dlfcn.h>
#include <signal.h>
#include <sys/time.h>
#include <ucontext.h>

#define COUNTERS 300
#define COUNTER_STRIDE (400 * KIB / sizeof(atomic_size_t))

static atomic_size_t *counters, handled;

static void count_in_far_memory(int signal) {
    (void)signal;
    counters[mix(handled++) % COUNTERS * COUNTER_STRIDE]++;
}

// Signals arrive inside malloc, free, faults and system calls, and their handler runs on a far stack.
static void work_while_interrupted(size_t thread) {
    stack_t stack = {.ss_sp = allocate(MIB), .ss_size = MIB};
    CHECK(!sigaltstack(&stack, NULL));
    for (size_t round = 0; round < 24; round++) {
        size_t bytes = (size_t)100 << round % 18;
        uint8_t *block = allocate(bytes);
        fill(block, bytes, thread);
        CHECK(!pthread_kill(pthread_self(), SIGALRM) && is_filled(block, bytes, thread));
        free(block);
    }
}

CASE(signals) {
    CHECK(counters = calloc(COUNTERS * COUNTER_STRIDE, sizeof *counters));
    struct sigaction action = {.sa_handler = count_in_far_memory, .sa_flags = SA_ONSTACK};
    CHECK(!sigaction(SIGALRM, &action, NULL));
    CHECK(!setitimer(ITIMER_REAL, &(struct itimerval){{0, 2000}, {0, 2000}}, NULL));
    under_pressure(work_while_interrupted);
    signal(SIGALRM, SIG_IGN);
    size_t total = 0;
    for (size_t i = 0; i < COUNTERS; i++) total += counters[i * COUNTER_STRIDE];
    CHECK(total == handled);
}

// A signal that the program has blocked in all its threads waits for it: no thread of the runtime takes it.
CASE(blocked_signals) {
    sigset_t set;
    sigemptyset(&set);
    sigaddset(&set, SIGTERM);
    CHECK(!pthread_sigmask(SIG_BLOCK, &set, NULL));
    evict_all();
    CHECK(!kill(getpid(), SIGTERM) && sigwaitinfo(&set, NULL) == SIGTERM);
}

static pthread_key_t keepsake;

static void check_keepsake(void *block) {
    CHECK(is_filled(block, 300, 7));
    free(block);
    free(allocate(300));
}

static void *pass_on(void *inherited) {
    void *block = allocate(300);
    fill(block, 300, 7);
    CHECK(!pthread_setspecific(keepsake, block));
    CHECK(!inherited || is_filled(inherited, 200 * KIB, (uintptr_t)inherited));
    free(inherited);
    void *bequest = allocate(200 * KIB);
    fill(bequest, 200 * KIB, (uintptr_t)bequest);
    pthread_exit(bequest);
}

static void *allocate_until_cancelled(void *unused) {
    for (;; pthread_testcancel()) free(allocate(9 * MIB));
    return unused;
}

static void start_generations(size_t thread) {
    (void)thread;
    pthread_t child;
    void *bequest = NULL;
    for (int generation = 0; generation < 100; generation++)
        CHECK(!pthread_create(&child, NULL, pass_on, bequest) && !pthread_join(child, &bequest));
    CHECK(!pthread_create(&child, NULL, allocate_until_cancelled, NULL));
    CHECK(!pthread_cancel(child) && !pthread_join(child, &bequest) && bequest == PTHREAD_CANCELED);
}

CASE(threads_come_and_go) {
    exhaust_pool();
    CHECK(!pthread_key_create(&keepsake, check_keepsake));
    under_pressure(start_generations);
}

static void use_the_stack(void) {
    uint8_t local[20000];
    fill(local, sizeof local, 3);
    for (int round = 0; round < 4; round++) {
        uint8_t *block = allocate(9 * MIB);
        fill(block, 9 * MIB, 4);
        free(block);
    }
    CHECK(is_filled(local, sizeof local, 3));
}

static void *use_the_stack_in_a_thread(void *unused) {
    use_the_stack();
    return unused;
}

static void run_on_far_stacks(size_t thread) {
    (void)thread;
    ucontext_t caller, coroutine;
    CHECK(!getcontext(&coroutine));
    coroutine.uc_stack = (stack_t){.ss_sp = allocate(MIB), .ss_size = MIB};
    coroutine.uc_link = &caller;
    makecontext(&coroutine, use_the_stack, 0);
    CHECK(!swapcontext(&caller, &coroutine));

    pthread_t child;
    pthread_attr_t attributes;
    CHECK(!pthread_attr_init(&attributes) && !pthread_attr_setstack(&attributes, valloc(MIB), MIB));
    CHECK(!pthread_create(&child, &attributes, use_the_stack_in_a_thread, NULL) && !pthread_join(child, NULL));
}

CASE(far_stacks) { under_pressure(run_on_far_stacks); }

// The C++ library has thread-local variables, so loading it makes every thread's table of them stale.
static void load_a_library(size_t thread) {
    (void)thread;
    for (int round = 0; round < 3; round++) {
        void *library = dlopen("libstdc++.so.6", RTLD_NOW);
        CHECK(library);
        void *(*thread_state)(void) = (void *(*)(void))dlsym(library, "__cxa_get_globals");
        CHECK(thread_state && thread_state());
        use_the_stack();
        CHECK(!dlclose(library));
    }
}

CASE(loading_libraries) {
    exhaust_pool();
    under_pressure(load_a_library);
}

static void *outlive_main(void *main_thread) {
    CHECK(!pthread_join((pthread_t)main_thread, NULL));
    uint8_t *data = allocate(20 * MIB);
    fill(data, 20 * MIB, 5);
    evict_all();
    CHECK(is_filled(data, 20 * MIB, 5));
    puts("ok");
    return NULL;
}

CASE(main_thread_exits_first) {
    pthread_t child;
    CHECK(!pthread_create(&child, NULL, outlive_main, (void *)pthread_self()));
    pthread_exit(NULL);
}
