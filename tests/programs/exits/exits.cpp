// Leaves or interrupts a loop in the way that the first argument names, and checks that its stores are all there.
// The second argument is the loop's pattern. A loop runs until it is stopped, so no signal can come too late.

#include <dlfcn.h>
#include <dlfcn.h>
#include <malloc.h>
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <sys/auxv.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <threads.h>
#include <ucontext.h>

#include <atomic>
#include <map>
#include <string>
#include <thread>

#include "loops.h"

#pragma clang diagnostic ignored "-Wdeprecated-declarations"

extern "C" [[gnu::weak]] int farside_sync();
extern "C" [[noreturn]] void __longjmp_chk(sigjmp_buf, int);
extern "C" int __sigaction(int, const struct sigaction *, struct sigaction *);

using Handler = void (*)(int);
using InfoHandler = void (*)(int, siginfo_t *, void *);

constexpr size_t FAULTY_BYTE = 4096, SMALL_STACK = 512;

static Loop *loop;
static sigjmp_buf target;
static ucontext_t home;
static std::atomic<int> handled;
struct Thrown {};

template <class Condition> static void wait_until(Condition holds) {
    while (!holds()) usleep(100);
}

static void wait_for_progress(Loop *running = loop) {
    wait_until([running, from = running->done] { return running->done > from + BATCH / 9; });
}

static void signal_soon() { std::thread([to = pthread_self()] { wait_for_progress(), pthread_kill(to, SIGUSR1); }).detach(); }

static void handle(int number, InfoHandler handler, int flags = 0) {
    struct sigaction action = {};
    action.sa_sigaction = handler, action.sa_flags = SA_SIGINFO | flags;
    REQUIRE(sigaction(number, &action, nullptr) == 0);
}

static void interrupt(Handler handler) { signal(SIGUSR1, handler), signal_soon(), loop->run(); }

static void stop() { loop->limit = 0; }
static void jump_out(int) { siglongjmp(target, 1); }

[[noreturn]] static void finish() {
    loop->check();
    dprintf(1, "all stores are there\n");
    _exit(0);
}

static void jump_out_of(void (*body)()) {
    if (!sigsetjmp(target, 1)) body();
    REQUIRE(!farside_sync || farside_sync() == 0);
}

static void catch_from(void (*body)()) {
    try {
        body();
    } catch (Thrown) {
    }
}

static pthread_t start(void (*body)(), size_t stack_bytes = 1 << 20) {
    pthread_t thread;
    pthread_attr_t attributes;
    pthread_attr_init(&attributes), pthread_attr_setstacksize(&attributes, stack_bytes);
    auto routine = [](void *body) -> void * { return reinterpret_cast<void (*)()>(body)(), nullptr; };
    REQUIRE(pthread_create(&thread, &attributes, routine, reinterpret_cast<void *>(body)) == 0);
    return thread;
}

static void join(pthread_t thread) { REQUIRE(pthread_join(thread, nullptr) == 0); }
static void run_loop() { loop->run(); }
static void run_briefly() { loop->limit = loop->done + BATCH, loop->run(); }
static void call_from_loop(void (*callee)()) { loop->callee = callee, loop->run(); }

static void make_fiber(ucontext_t &fiber, void (*body)(), char *stack, size_t bytes) {
    getcontext(&fiber);
    fiber.uc_stack = {stack, 0, bytes}, fiber.uc_link = &home;
    makecontext(&fiber, body, 0);
}

// Gives `use` a stack with nothing but a pattern below it, which must survive.
template <class Use> static void with_unguarded_stack(size_t bytes, Use use) {
    alignas(64) static char block[128 << 10];
    size_t below = (sizeof block - bytes) / 64 * 64;
    memset(block, 0x5a, sizeof block);
    use(block + below, sizeof block - below);
    for (size_t i = 0; i < below; i++) REQUIRE(block[i] == 0x5a);
}

// Saves the registers that a call preserves, and exchanges the stack pointer with the one at its argument.
extern "C" void switch_stacks(void **);
asm(".text; switch_stacks: push %rbp; push %rbx; push %r12; push %r13; push %r14; push %r15; xchg (%rdi), %rsp;"
    "pop %r15; pop %r14; pop %r13; pop %r12; pop %rbx; pop %rbp; ret");

// Two fibers run the same loop's code. A signal suspends each in turn, and each turn is taken on a new thread.
static void preempt_fibers() {
    static char stacks[2][64 << 10];
    static ucontext_t fibers[2];
    static int turn;
    static Loop other(loop->pattern), *loops[] = {loop, &other};
    for (int i : {0, 1}) make_fiber(fibers[i], [] { loops[turn]->run(); }, stacks[i], sizeof stacks[i]);
    signal(SIGUSR1, [](int) { swapcontext(&fibers[turn], &home); });
    for (int i = 0; i < 6; i++) {
        turn = i % 2;
        pthread_t thread = start([] { swapcontext(&home, &fibers[turn]); });
        wait_for_progress(loops[turn]), pthread_kill(thread, SIGUSR1), join(thread);
    }
    other.check();
}

static void preempt_by_hand() {
    alignas(16) static void *stack[8 << 10], **top = std::end(stack) - 8, *saved = top;
    top[6] = reinterpret_cast<void *>(run_loop);
    handle(SIGUSR1, [](int, siginfo_t *, void *) { switch_stacks(&saved); }, SA_NODEFER);
    for (int turn = 0; turn < 3; turn++) signal_soon(), switch_stacks(&saved), loop->check();
}

static void redirect_to_finish(int, siginfo_t *, void *context) {
    greg_t *registers = static_cast<ucontext_t *>(context)->uc_mcontext.gregs;
    registers[REG_RSP] = (registers[REG_RSP] - 256) / 16 * 16 - 8;
    registers[REG_RIP] = reinterpret_cast<greg_t>(finish);
}

extern "C" void return_from_handler();
asm(".text; return_from_handler: mov $15, %eax; syscall");

struct KernelAction {
    Handler handler;
    unsigned long flags = 0x04000000;  // SA_RESTORER
    void (*restorer)() = return_from_handler;
    uint64_t mask = 0;
};

static long sigaction_by_instruction(const KernelAction *action, KernelAction *old) {
    long result = SYS_rt_sigaction;
    register long set_bytes asm("r10") = 8;
    asm volatile("syscall" : "+a"(result) : "D"(SIGUSR1), "S"(action), "d"(old), "r"(set_bytes) : "rcx", "r11", "memory");
    return result;
}

static void jump_with_raw_handler(long (*set)(const KernelAction *, KernelAction *)) {
    KernelAction action{jump_out}, found{};
    REQUIRE(set(&action, nullptr) == 0 && set(nullptr, &found) == 0 && found.handler == jump_out);
    jump_out_of([] { signal_soon(), loop->run(); });
}

// Most of these find the thread in the runtime, as it spends most of its time there.
static void jump_often() {
    signal(SIGUSR1, jump_out);
    for (int jumps = 0; jumps < 40; jumps++) {
        if (!sigsetjmp(target, 1)) signal_soon(), loop->run();
        loop->cells[loop->place(loop->done)] = loop->done / CELLS;
    }
}

static void queue_signals() {
    constexpr int COUNT = 300;
    handle(SIGRTMIN, [](int, siginfo_t *info, void *) {
        REQUIRE(info->si_value.sival_int == handled++ && info->si_errno == 0);
        if (handled == COUNT) stop();
    });
    pthread_t thread = start(run_loop);
    for (int i = 0; i < COUNT; i++) {
        if (i % 50 == 0) wait_for_progress();
        REQUIRE(pthread_sigqueue(thread, SIGRTMIN, {i}) == 0);
    }
    join(thread);
}

// Each signal has a value, and comes while no other can be queued.
static void overflow_queued_signals() {
    rlimit usual, none;
    getrlimit(RLIMIT_SIGPENDING, &usual), none = {0, usual.rlim_max};
    handle(SIGRTMIN, [](int, siginfo_t *info, void *) { REQUIRE(info->si_value.sival_int == handled++ && !info->si_errno); });
    start(run_loop);
    sigset_t all;
    sigfillset(&all), pthread_sigmask(SIG_BLOCK, &all, nullptr);
    for (int sent = 0; sent < 6; sent++) {
        // A timer has a place in the queue from the start.
        timer_t timer;
        sigevent event = {.sigev_value = {sent}, .sigev_signo = SIGRTMIN, .sigev_notify = SIGEV_SIGNAL};
        itimerspec soon = {.it_value = {0, 1}};
        setrlimit(RLIMIT_SIGPENDING, &usual), REQUIRE(timer_create(CLOCK_MONOTONIC, &event, &timer) == 0);
        setrlimit(RLIMIT_SIGPENDING, &none), wait_for_progress(), timer_settime(timer, 0, &soon, nullptr);
        wait_until([sent] { return handled > sent; });
    }
    dprintf(1, "all signals came\n"), _exit(0);
}

// The request is pending throughout, and the only cancellation point comes after the lock is free.
static void cancel_deferred() {
    static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
    join(start([] {
        pthread_cancel(pthread_self());
        pthread_mutex_lock(&lock), run_briefly(), free(calloc(1, 8 << 20)), pthread_mutex_unlock(&lock);
        pthread_testcancel();
        REQUIRE(false);
    }));
    REQUIRE(loop->done == BATCH && pthread_mutex_trylock(&lock) == 0);
}

static void cancel_asynchronously() {
    pthread_t thread = start([] { pthread_setcanceltype(PTHREAD_CANCEL_ASYNCHRONOUS, nullptr), loop->run(); });
    wait_for_progress(), pthread_cancel(thread), join(thread);
}

static void protect_input(int access) { REQUIRE(mprotect((void *)(input + FAULTY_BYTE), 4096, access) == 0); }

// Afterwards the thread must be able to take signals, and to run rewritten loops.
static void jump_from_fault(int number) {
    signal(number, jump_out);
    for (int i = 0; i < 2; i++) jump_out_of(run_loop), REQUIRE(loop->done == FAULTY_BYTE);
    signal(SIGUSR1, [](int) { handled++; }), raise(SIGUSR1), REQUIRE(handled == 1);
}

// Whatever runs after the handler reads the loop's cells at once, by a loop that is not rewritten.
[[clang::optnone]] static void look_at_last_cell() {
    dprintf(1, "the last cell has %d\n", int(loop->cells[loop->place(loop->done - 1)]));
}

// The context is saved while no fault has a handler, and the handler is set while the loop is running.
static void jump_from_late_handler() {
    std::thread([] {
        wait_for_progress(), signal(SIGSEGV, jump_out), protect_input(PROT_NONE);
    }).detach();
    if (!sigsetjmp(target, 1)) loop->run();
}

// The runtime does not see this context being saved: it stands in for no function of a second copy of the C library.
[[clang::optnone]] static void jump_to_unseen_context() {
    auto save = reinterpret_cast<int (*)(sigjmp_buf, int)>(dlsym(dlmopen(LM_ID_NEWLM, "libc.so.6", RTLD_NOW), "__sigsetjmp"));
    protect_input(PROT_NONE), signal(SIGSEGV, jump_out);
    if (!save(target, 1)) loop->run();
}

static const std::map<std::string, void (*)()> WAYS = {
    {"return", run_briefly},
    {"callee-throws", [] { catch_from([] { call_from_loop([] { throw Thrown(); }); }); }},
    {"callee-jumps", [] { jump_out_of([] { call_from_loop([] { longjmp(target, 1); }); }); }},
    {"callee-ends-thread", [] { join(start([] { call_from_loop([] { pthread_exit(nullptr); }); })); }},
    {"callee-exits", [] { atexit(finish), call_from_loop([] { exit(1); }); }},
    {"callee-switches", [] {
         static char stack[64 << 10];
         static ucontext_t fiber;
         make_fiber(fiber, [] { call_from_loop([] { swapcontext(&fiber, &home); }); }, stack, sizeof stack);
         for (int turn = 0; turn < 3; turn++) join(start([] { swapcontext(&home, &fiber); }));
     }},

    {"handler-reads", [] { interrupt([](int) { loop->check(), stop(); }); }},
    {"handler-siglongjmp", [] { jump_out_of([] { interrupt(jump_out); }); }},
    {"handler-longjmp", [] { jump_out_of([] { interrupt([](int) { longjmp(target, 1); }); }); }},
    {"handler-_longjmp", [] { jump_out_of([] { interrupt([](int) { _longjmp(target, 1); }); }); }},
    {"handler-__longjmp_chk", [] { jump_out_of([] { interrupt([](int) { __longjmp_chk(target, 1); }); }); }},
    {"handler-setcontext", [] {
         getcontext(&home);
         if (!handled++) interrupt([](int) { setcontext(&home); });
     }},
    {"handler-throws", [] { catch_from([] { interrupt([](int) { throw Thrown(); }); }); }},
    {"handler-redirects", [] { handle(SIGUSR1, redirect_to_finish), signal_soon(), loop->run(); }},
    {"handler-exits", [] {
         thread_local struct Last {
             ~Last() { loop->check(), handled++; }
         } last;
         atexit([] { REQUIRE(handled == 1), finish(); }), interrupt([](int) { exit(1); });
     }},
    {"handler-_exits", [] { interrupt([](int) { finish(); }); }},
    {"handler-ends-thread", [] { join(start([] { interrupt([](int) { pthread_exit(nullptr); }); })); }},
    {"handler-syncs", [] { interrupt([](int) { REQUIRE(!farside_sync || farside_sync() == 0), stop(); }); }},
    {"handler-forks", [] {
         interrupt([](int) {
             if (fork() == 0) _exit(loop->cells[loop->place(loop->done - 1)] != (loop->done - 1) / CELLS + 1);
             int status;
             REQUIRE(wait(&status) > 0 && status == 0), stop();
         });
     }},
    {"handler-blocks", [] {
         start([] { interrupt([](int) { for (handled++;;) pause(); }); });
         wait_until([] { return handled > 0; });
     }},
    {"handler-nested", [] {
         signal(SIGUSR2, jump_out);
         jump_out_of([] { interrupt([](int) { raise(SIGUSR2); }); });
     }},
    {"handler-on-least-stack", [] {
         with_unguarded_stack(getauxval(AT_MINSIGSTKSZ) + SMALL_STACK, [](char *bytes, size_t count) {
             stack_t stack = {bytes, 0, count};
             REQUIRE(sigaltstack(&stack, nullptr) == 0);
             static Loop own(loop->pattern);
             handle(SIGUSR1, [](int, siginfo_t *, void *) { own.limit = BATCH, own.run(), stop(); }, SA_ONSTACK);
             signal_soon(), loop->run(), own.check();
         });
     }},
    {"handler-by-sigset", [] { jump_out_of([] { sigset(SIGUSR1, jump_out), signal_soon(), loop->run(); }); }},
    {"handler-by-sysv_signal", [] { jump_out_of([] { sysv_signal(SIGUSR1, jump_out), signal_soon(), loop->run(); }); }},
    {"handler-by-syscall", [] {
         jump_with_raw_handler([](auto action, auto old) { return syscall(SYS_rt_sigaction, SIGUSR1, action, old, 8); });
     }},
    {"handler-by-instruction", [] { jump_with_raw_handler(sigaction_by_instruction); }},
    {"handler-by-library", [] {
         // The same instruction, from where the kernel maps libraries.
         static const uint8_t CODE[] = {0xb8, SYS_rt_sigaction, 0, 0, 0, 0x49, 0x89, 0xca, 0x0f, 0x05, 0xc3};
         static void *code = mmap(nullptr, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
         memcpy(code, CODE, sizeof CODE);
         jump_with_raw_handler([](auto action, auto old) {
             return reinterpret_cast<long (*)(long, const void *, void *, long)>(code)(SIGUSR1, action, old, 8);
         });
     }},
    {"handler-by-private-name", [] {
         struct sigaction action = {}, found = {};
         action.sa_handler = jump_out;
         REQUIRE(__sigaction(SIGUSR1, &action, nullptr) == 0 && __sigaction(SIGUSR1, nullptr, &found) == 0);
         REQUIRE(found.sa_handler == jump_out), jump_out_of([] { signal_soon(), loop->run(); });
     }},
    {"handler-by-old-name", [] {
         // This calls `sigaction` inside the library.
         struct { Handler handler; int mask, flags; } action = {jump_out};
         REQUIRE(reinterpret_cast<int (*)(int, void *, void *)>(dlvsym(RTLD_DEFAULT, "sigvec", "GLIBC_2.2.5"))(SIGUSR1, &action, nullptr) == 0);
         jump_out_of([] { signal_soon(), loop->run(); });
     }},
    {"handler-by-second-library", [] {
         void *library = dlmopen(LM_ID_NEWLM, "libc.so.6", RTLD_NOW);
         auto set = reinterpret_cast<Handler (*)(int, Handler)>(dlsym(library, "signal"));
         int *error = reinterpret_cast<int *(*)()>(dlsym(library, "__errno_location"))();
         REQUIRE(set(SIGKILL, jump_out) == SIG_ERR && *error == EINVAL);
         REQUIRE(set(SIGUSR1, jump_out) == SIG_DFL && set(SIGUSR1, jump_out) == jump_out && signal(SIGUSR1, SIG_DFL) == jump_out);
         set(SIGUSR1, jump_out), jump_out_of([] { signal_soon(), loop->run(); });
     }},
    {"handler-by-a-double", [] {
         // The instruction lies at the same place in its page as the C library's.
         static const uint8_t CALL[] = {0xb8, SYS_rt_sigaction, 0, 0, 0, 0x0f, 0x05}, CODE[] = {0x49, 0x89, 0xca, 0xb8, SYS_rt_sigaction, 0, 0, 0, 0x0f, 0x05, 0xc3};
         auto original = reinterpret_cast<uintptr_t>(memmem(dlsym(RTLD_DEFAULT, "__libc_sigaction"), 1024, CALL, sizeof CALL));
         char *pages = static_cast<char *>(mmap(nullptr, 3 * 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
         void *code = memcpy(pages + 4096 + original % 4096 - 3, CODE, sizeof CODE);
         KernelAction action{jump_out};
         REQUIRE(original && reinterpret_cast<long (*)(long, void *, void *, long)>(code)(SIGUSR1, &action, nullptr, 8) == 0), run_briefly();
     }},
    {"handler-jumps-often", jump_often},
    {"handler-swapcontext", preempt_fibers},
    {"handler-switches-by-hand", preempt_by_hand},
    {"signals-tick", [] {
         signal(SIGALRM, [](int) { handled++; }), ualarm(100, 100);
         loop->limit = 32 * BATCH, loop->run(), ualarm(0, 0);
     }},
    {"signals-meet-the-allocator", [] {
         // The handler's own loop needs the allocator that `malloc_trim` and a thread's end lock.
         static Loop own(loop->pattern);
         signal(SIGUSR1, [](int) { own.limit = own.done + BATCH, own.run(), handled++; });
         for (int round = 1; round <= 8; round++) {
             static std::atomic<bool> has_begun;
             pthread_t thread = start([] { for (int seen = handled; has_begun = true, handled == seen;) malloc_trim(0), mallinfo2(); });
             wait_until([] { return has_begun.load(); }), pthread_kill(thread, SIGUSR1), join(thread), has_begun = false;
         }
         own.check(), run_briefly();
     }},
    {"signals-queued", queue_signals},
    {"signals-queued-overflow", overflow_queued_signals},

    {"cancel-deferred", cancel_deferred},
    {"cancel-asynchronous", cancel_asynchronously},

    {"sigbus-jumps", [] { REQUIRE(ftruncate(input_file, FAULTY_BYTE) == 0), jump_from_fault(SIGBUS); }},
    {"sigsegv-jumps", [] { protect_input(PROT_NONE), jump_from_fault(SIGSEGV); }},
    {"sigfpe-hands-on", [] {
         input[FAULTY_BYTE] = 0;
         signal(SIGFPE, [](int) { abort(); }), signal(SIGABRT, [](int) { finish(); }), loop->run();
     }},
    {"sigfpe-jumps", [] { input[FAULTY_BYTE] = 0, jump_from_fault(SIGFPE); }},
    {"sigsegv-returns", [] {
         protect_input(PROT_NONE), signal(SIGSEGV, [](int) { protect_input(PROT_READ), stop(); }), loop->run();
     }},
    {"sigsegv-reads", [] {
         signal(SIGSEGV, [](int) { look_at_last_cell(), protect_input(PROT_READ), stop(); });
         protect_input(PROT_NONE), loop->run();
     }},
    {"sigsegv-throws", [] {
         protect_input(PROT_NONE), signal(SIGSEGV, [](int) { throw Thrown(); }), catch_from(run_loop);
         look_at_last_cell();
     }},
    {"sigsegv-jumps-late", [] { jump_from_late_handler(); }},
    {"sigsegv-jumps-unseen", [] { jump_to_unseen_context(), look_at_last_cell(); }},
    {"sigsegv-syncs", [] {
         protect_input(PROT_NONE);
         signal(SIGSEGV, [](int) { REQUIRE(!farside_sync || farside_sync() == 0), protect_input(PROT_READ), stop(); });
         loop->run(), REQUIRE(!farside_sync || farside_sync() == 0);
     }},
    {"signals-overflow", [] {
         rlimit none = {};
         sigset_t waiting;
         signal(SIGRTMIN, [](int) { handled++; }), REQUIRE(setrlimit(RLIMIT_SIGPENDING, &none) == 0);
         start(run_loop), sigfillset(&waiting), pthread_sigmask(SIG_BLOCK, &waiting, nullptr);
         for (int sent = 1; sent <= 3; sent++)
             wait_for_progress(), kill(getpid(), SIGRTMIN), wait_until([sent] { return handled == sent; });
         dprintf(1, "all signals came\n"), _exit(0);
     }},
    {"sigsegv-redirects", [] { protect_input(PROT_NONE), handle(SIGSEGV, redirect_to_finish), loop->run(); }},

    {"stack-least-thread", [] { join(start(run_briefly, PTHREAD_STACK_MIN)); }},
    {"stack-c11-thread", [] {
         thrd_t thread;
         int result = 0;
         REQUIRE(thrd_create(&thread, [](void *) { return run_briefly(), 7; }, nullptr) == thrd_success);
         REQUIRE(thrd_join(thread, &result) == thrd_success && result == 7);
     }},
    {"stack-small-fiber", [] {
         with_unguarded_stack(SMALL_STACK, [](char *stack, size_t bytes) {
             ucontext_t fiber;
             make_fiber(fiber, run_briefly, stack, bytes), swapcontext(&home, &fiber);
         });
     }},
    {"stack-far-fiber", [] {
         ucontext_t fiber;
         signal(SIGUSR1, [](int) { stop(); }), signal_soon();
         make_fiber(fiber, run_loop, static_cast<char *>(malloc(8 << 20)), 8 << 20), swapcontext(&home, &fiber);
     }},
};

int main(int argument_count, char **arguments) {
    map_input();
    if (argument_count < 3) {
        for (Pattern pattern : {APPEND, SCATTER, UPDATE}) {
            Loop profiled(pattern);
            profiled.limit = CELLS / 4, profiled.run(), profiled.check();
        }
        return 0;
    }
    static Loop chosen{Pattern(atoi(arguments[2]))};
    loop = &chosen;
    WAYS.at(arguments[1])();
    finish();
}
