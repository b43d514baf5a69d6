// Runs hot loops on a fiber in the functions that cannot be copied as they are, and prints how many bytes of its stack each has used.
#include <coroutine>
#include <cstdio>
#include <ucontext.h>

enum { ROWS = 2000000, PICKS = 200000, STACK_BYTES = 1 << 20, PATTERN = 0x5a };

long *next, *value, total;

[[gnu::noinline]] static void callee(long step) {
    for (long k = 0; k < PICKS; k++) value[next[k * step % ROWS]] += k;
}

static void computed_goto() {
    static void *const steps[] = {&&sum, &&call, &&end};
    static volatile int first;
    goto *steps[first];
sum:
    for (long k = 0; k < PICKS; k++) total += value[next[k * 8 % ROWS]];
    goto *steps[first + 1];
call:
    callee(total % 5 + 3);
    goto *steps[first + 2];
end:;
}

static void label_in_assembly() {
    asm volatile("only_once: nop");
    for (long k = 0; k < PICKS; k++) total += value[next[k * 9 % ROWS]];
}

struct Task {
    struct promise_type {
        Task get_return_object() { return {std::coroutine_handle<promise_type>::from_promise(*this)}; }
        std::suspend_always initial_suspend() { return {}; }
        std::suspend_always final_suspend() noexcept { return {}; }
        void return_void() {}
        void unhandled_exception() {}
    };
    std::coroutine_handle<> handle;
};

// Only `main` calls it, so nothing but its handle leads from a fiber to here.
[[gnu::noinline]] static Task coroutine() {
    for (;;) {
        long sum = 0;
        for (long k = 0; k < PICKS; k++) sum += value[next[k * 7 % ROWS]];
        total += sum;
        co_await std::suspend_always{};
        callee(total % 5 + 11);
        co_await std::suspend_always{};
    }
}
static Task task;
static void resume() { task.handle.resume(); }

static void (*volatile const works[])() = {computed_goto, label_in_assembly, resume, resume};
alignas(4096) static char stack[STACK_BYTES];
static long used_bytes[4];

static void measure() {
    volatile char *end;
    asm("lea -8(%%rsp), %0" : "=r"(end));
    for (int work = 0; work < 4; work++) {
        volatile char *at = stack;
        while (at != end) *at++ = PATTERN;
        works[work]();
        for (at = stack; at != end && *at == PATTERN;) at++;
        used_bytes[work] = (end - at + 7) / 8 * 8;
    }
}

int main(int argc, char **) {
#ifdef LACKS_A_FUNCTION
    void undefined();
    if (argc > 1) undefined();
#endif
    next = new long[ROWS], value = new long[ROWS];
    for (long row = 0; row < ROWS; row++) next[row] = (row * 0x9e3779b1 + 7) % ROWS, value[row] = row;
    task = coroutine();
    for (auto work : works) work();

    static ucontext_t home, fiber;
    getcontext(&fiber), fiber.uc_link = &home, fiber.uc_stack = {stack, 0, STACK_BYTES};
    makecontext(&fiber, measure, 0), swapcontext(&home, &fiber);
    for (long bytes : used_bytes) std::printf("%ld\n", bytes);
}
