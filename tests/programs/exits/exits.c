// usage: exits CASE
// The job exits with status 0 at an awkward moment, and leaves a child that makes the exit slow, and then prints a line.
#define _GNU_SOURCE
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <ucontext.h>
#include <unistd.h>

#include "../divert.h"
#include "../slow_exit.h"

#define PAGE 4096
#define STACK_BYTES (16 << 10)

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static volatile int is_ready, is_armed;

#ifdef LOCKED_MALLOC
void *malloc(size_t bytes) {
    static _Alignas(16) char heap[16 << 20];
    static size_t top;
    pthread_mutex_lock(&lock);
    char *block = heap + top;
    top += (bytes + 15) & ~15ul;
    pthread_mutex_unlock(&lock);
    return block;
}
void free(void *block) {}
void *calloc(size_t count, size_t bytes) { return malloc(count * bytes); }
void *realloc(void *old, size_t bytes) { return old ? memmove(malloc(bytes), old, bytes) : malloc(bytes); }
#endif

#ifdef LOCKED_FILES
static int locked_rename(const char *from, const char *to) {
    pthread_mutex_lock(&lock), pthread_mutex_unlock(&lock);
    return syscall(SYS_rename, from, to);
}

// The runtime calls this as it writes its statistics. It has no stand-in for it, which `divert` would find instead.
__attribute__((constructor)) static void divert_rename(void) { divert("rename", locked_rename); }
#endif

// Holds it until this thread finds that it has been halted for long.
static void *hold_lock(void *timer) {
    pthread_mutex_lock(&lock);
    for (time_t last = time(NULL), now; (now = time(NULL)) < last + 9; last = now) is_ready = 1, usleep(1000);
    struct itimerspec left;
    if (timer && !timer_gettime(*(timer_t *)timer, &left) && left.it_value.tv_sec) dprintf(1, "armed\n");
    dprintf(1, "went on\n"), pthread_mutex_unlock(&lock);
    return NULL;
}

// No signal reaches this thread in a stock run.
static void *wait_for_an_hour(void *is_by_select) {
    is_ready = 1;
    is_by_select ? select(0, NULL, NULL, NULL, &(struct timeval){3600}) : sleep(3600);
    return dprintf(1, "woke early\n"), NULL;
}

static void *hold_lock_in_select(void *unused) { return pthread_mutex_lock(&lock), wait_for_an_hour(""); }

static void *idle(void *unused) {
    for (is_ready = 1;;) pause();
}

// Leaves a few hundred bytes above `bottom`.
static void fill_stack(char *bottom) {
    volatile char rest[(char *)__builtin_frame_address(0) - bottom - 512];
    for (;;) rest[0]++, is_ready = 1;
}

static char *fiber_stack;
static void fiber(void) { fill_stack(fiber_stack); }

static void *run_fiber(void *is_by_context) {
    char *guard = mmap(NULL, PAGE + STACK_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    fiber_stack = guard + PAGE;
    if (!is_by_context) {
        mprotect(guard, PAGE, PROT_NONE);
        __asm__ volatile("mov %0, %%rsp; call *%1" : : "r"(fiber_stack + STACK_BYTES), "r"(fiber) : "memory");
    }
    ucontext_t context;
    mmap(guard, PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0), getcontext(&context);
    context.uc_stack = (stack_t){.ss_sp = fiber_stack, .ss_size = STACK_BYTES};
    makecontext(&context, fiber, 0), setcontext(&context);
    return NULL;
}

static void *fill_own_stack(void *unused) {
    pthread_attr_t attributes;
    void *bottom;
    pthread_getattr_np(pthread_self(), &attributes), pthread_attr_getstack(&attributes, &bottom, &(size_t){0});
    return fill_stack(bottom), NULL;
}

static void *exit_when_ready(void *unused) {
    while (!is_ready) usleep(1000);
    _exit(0);
}

static void *exit_after_input(void *unused) {
    puts("ready"), fflush(stdout), getchar();
    is_ready = 1;
    _exit(0);
}

static void *keep_setting_a_timer(void *unused) {
    timer_t timer;
    timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_NONE}, &timer);
    for (is_ready = 1; !timer_settime(timer, 0, &(struct itimerspec){.it_value = {5}}, NULL);) usleep(1000);
    abort();
}

// In a stock run, either the exit or its signal ends this thread before it prints.
static void *outlive_a_signal(void *name) {
    int ends[2];
    is_ready = 1;
    for (int turn = 0; turn < 500; turn++) usleep(1000);
    if (strstr(name, "raise")) raise(SIGUSR1);
    if (strstr(name, "pipe")) pipe(ends), close(ends[0]), write(ends[1], "", 1);
    while (strstr(name, "alarm") && !is_armed) usleep(1000);
    if (strstr(name, "alarm")) sleep(4);
    dprintf(1, "survived\n");
    return NULL;
}

static void start(void *(*routine)(void *), void *argument, size_t stack_bytes) {
    pthread_attr_t attributes;
    pthread_attr_init(&attributes), pthread_attr_setstacksize(&attributes, stack_bytes);
    if (pthread_create(&(pthread_t){0}, &attributes, routine, argument)) _exit(1);
    while (!is_ready) usleep(1000);
}

static void allow_kill_only_as_a_probe(void) {
    struct sock_filter filter[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),       BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_kill, 0, 3),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 24),      BPF_JUMP(BPF_JMP | BPF_JEQ, 0, 1, 0),
        BPF_STMT(BPF_RET, SECCOMP_RET_KILL_PROCESS), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
    };
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, 2, &(struct sock_fprog){6, filter})) _exit(1);
}

int main(int argc, char **argv) {
    const size_t bytes = 64 << 20, large = 1 << 20;
    const char *name = argv[1];
    volatile char *table = memset(mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 1, bytes);
    if (!strcmp(name, "full_stack_and_no_child")) start(fill_own_stack, NULL, large), _exit(0);
    if (!strcmp(name, "late_commit")) {
        start(exit_after_input, NULL, large);
        // It counts its turns on a core, not the time, so that a busy machine delays it as much as the exit.
        for (int turn = 0; turn < 250; turn++) usleep(1000);
        dprintf(1, "committed\n"), pause();
    }
    if (!fork_and_slow_the_exit()) dprintf(1, "child %d\n", table[5]), _exit(0);
    if (!strcmp(name, "lock")) start(hold_lock, NULL, large);
    if (!strcmp(name, "lock_and_timer")) {
        static timer_t timer;
        timer_create(CLOCK_MONOTONIC, NULL, &timer), timer_settime(timer, 0, &(struct itimerspec){.it_value = {3600}}, NULL);
        start(hold_lock, &timer, large);
    }
    if (!strcmp(name, "lock_and_sleep")) start(wait_for_an_hour, NULL, large);
    if (!strcmp(name, "lock_and_select")) start(wait_for_an_hour, "", large);
    if (strstr(name, "lock_and_s")) is_ready = 0, start(hold_lock, NULL, large);
    if (!strcmp(name, "lock_in_select")) start(hold_lock_in_select, NULL, large);
    if (!strcmp(name, "context")) start(run_fiber, "", large);
    if (!strcmp(name, "fiber")) start(run_fiber, NULL, large);
    if (!strcmp(name, "small_thread")) start(fill_own_stack, NULL, 2 * STACK_BYTES);
    if (!strcmp(name, "timer_in_use")) start(keep_setting_a_timer, NULL, 4 * STACK_BYTES);
    if (!strcmp(name, "full_stack")) start(fill_own_stack, NULL, large);
    if (!strcmp(name, "alarm_and_thread") || !strcmp(name, "thread_and_alarm_by_sigterm")) start(idle, NULL, large);
    if (strstr(name, "runs_on")) start(outlive_a_signal, argv[1], 4 * STACK_BYTES);
    if (!strcmp(name, "filter")) start(idle, NULL, large), allow_kill_only_as_a_probe();
    if (!strcmp(name, "full_main_stack")) pthread_create(&(pthread_t){0}, NULL, exit_when_ready, NULL), fill_own_stack(NULL);
    if (strstr(name, "alarm_by_sigterm")) {
        timer_t timer;
        timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGTERM}, &timer);
        timer_settime(timer, 0, &(struct itimerspec){.it_value = {3}}, NULL);
    }
    if (strstr(name, "alarm") && strcmp(name, "runs_on_alarm_by_sigterm")) alarm(3);
    is_armed = 1;
    _exit(0);
}
