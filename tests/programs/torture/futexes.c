// Words in far memory that the kernel uses: futexes of every kind, and what a thread registers for its death.
#include "torture.h"

#include <linux/futex.h>
#include <sched.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>

static void *far_zeros(void) { return (char *)memset(allocate(2 * LINE), 0, 2 * LINE) + LINE / 2; }

static long futex(void *word, int operation, long value, long second_value, void *second_word, long third_value) {
    return syscall(SYS_futex, word, operation, value, second_value, second_word, third_value);
}

static pthread_t start(void *(*run)(void *), void *argument) {
    pthread_t thread;
    CHECK(!pthread_create(&thread, NULL, run, argument));
    return thread;
}

static atomic_uint *word, *other_word;

static void *wait_on_word(void *flags) {
    while (!*word) CHECK(!futex(word, FUTEX_WAIT | (long)flags, 0, 0, NULL, 0) || errno == EAGAIN);
    return NULL;
}

static void *wait_on_both_words(void *_) {
    struct futex_waitv both[] = {{.uaddr = (uintptr_t)other_word, .flags = FUTEX_32}, {.uaddr = (uintptr_t)word, .flags = FUTEX_32}};
    while (!*word) CHECK(syscall(SYS_futex_waitv, both, 2, 0, NULL, 0) >= 0 || errno == EAGAIN);
    return NULL;
}

static void wake_after_eviction(void *(*wait)(void *), long flags) {
    word = far_zeros(), other_word = far_zeros();
    evict_all();
    pthread_t waiter = start(wait, (void *)flags);
    evict_all();
    *word = 1;
    evict_all();
    CHECK(futex(word, FUTEX_WAKE | flags, 1, 0, NULL, 0) >= 0 && !pthread_join(waiter, NULL));
}

CASE(futex_waits) {
    wake_after_eviction(wait_on_word, FUTEX_PRIVATE_FLAG);
    wake_after_eviction(wait_on_word, 0);
    wake_after_eviction(wait_on_both_words, 0);
}

CASE(futex_wake_op) {
    word = far_zeros(), other_word = far_zeros();
    evict_all();
    CHECK(!futex(word, FUTEX_WAKE_OP_PRIVATE, 1, 1, other_word, FUTEX_OP(FUTEX_OP_ADD, 5, FUTEX_OP_CMP_EQ, 0)) && *other_word == 5);
}

// The runtime does not see this one, so it may fail; but it says so.
CASE(futex_by_a_bare_instruction) {
    word = far_zeros();
    evict_all();
    long result = bare_syscall(SYS_futex, (long)word, FUTEX_TRYLOCK_PI, 0, 0);
    CHECK(result ? result == -EFAULT && !*word : *word == (unsigned)gettid());
}

static void *lock_pi(void *_) {
    CHECK(!futex(word, FUTEX_LOCK_PI, 0, 0, NULL, 0) && (*word & FUTEX_TID_MASK) == (unsigned)gettid());
    evict_all();
    CHECK(!futex(word, FUTEX_UNLOCK_PI, 0, 0, NULL, 0));
    return NULL;
}

static void *wait_for_requeue(void *_) {
    CHECK(!futex(other_word, FUTEX_WAIT_REQUEUE_PI, 0, 0, word, 0) && (*word & FUTEX_TID_MASK) == (unsigned)gettid());
    return NULL;
}

CASE(futex_priority_inheritance) {
    word = far_zeros(), other_word = far_zeros();
    evict_all();
    CHECK(!futex(word, FUTEX_TRYLOCK_PI, 0, 0, NULL, 0));
    pthread_t waiter = start(lock_pi, NULL);
    while (!(*word & FUTEX_WAITERS)) sched_yield();
    evict_all();
    CHECK(!futex(word, FUTEX_UNLOCK_PI, 0, 0, NULL, 0) && !pthread_join(waiter, NULL) && !*word);

    waiter = start(wait_for_requeue, NULL);
    long requeued;
    do evict_all();
    while (!(requeued = futex(other_word, FUTEX_CMP_REQUEUE_PI, 1, 0, word, 0)));
    CHECK(requeued == 1 && !pthread_join(waiter, NULL));
}

static pthread_mutex_t *make_mutex(void *place, int protocol, int robustness, int sharing, int type) {
    pthread_mutexattr_t kind;
    CHECK(!pthread_mutexattr_init(&kind) && !pthread_mutexattr_setprotocol(&kind, protocol) && !pthread_mutexattr_settype(&kind, type));
    CHECK(!pthread_mutexattr_setrobust(&kind, robustness) && !pthread_mutexattr_setpshared(&kind, sharing));
    CHECK(!pthread_mutex_init(place, &kind));
    return place;
}

// More of them than fit locally, each in a line of its own.
#define PARTS 32
#define ROUNDS 128
static struct part {
    pthread_mutex_t lock;
    long count;
    char rows[LINE];
} *parts;

static void count_in_parts(size_t thread) {
    for (int round = 0; round < ROUNDS; round++) {
        struct part *part = &parts[round / 4 % PARTS];
        CHECK(!pthread_mutex_lock(&part->lock));
        part->count++;
        memset(part->rows, round, sizeof part->rows);
        CHECK(!farside_sync() && !pthread_mutex_unlock(&part->lock));
    }
}

static void count_under(int protocol, int robustness) {
    parts = calloc(PARTS, sizeof *parts);
    for (int i = 0; i < PARTS; i++) make_mutex(&parts[i].lock, protocol, robustness, PTHREAD_PROCESS_PRIVATE, PTHREAD_MUTEX_NORMAL);
    in_parallel(count_in_parts);
    long sum = 0;
    for (int i = 0; i < PARTS; i++) sum += parts[i].count;
    CHECK(sum == ROUNDS * (long)thread_count);
}

CASE(priority_inheritance_mutexes) { count_under(PTHREAD_PRIO_INHERIT, PTHREAD_MUTEX_STALLED); }

CASE(robust_mutexes_are_let_go) { count_under(PTHREAD_PRIO_NONE, PTHREAD_MUTEX_ROBUST); }

static pthread_mutex_t *mutexes[3];

static void *die_holding_all(void *_) {
    CHECK(!pthread_mutex_lock(mutexes[0]) && !pthread_mutex_trylock(mutexes[1]));
    CHECK(!pthread_mutex_lock(mutexes[2]) && !pthread_mutex_lock(mutexes[2]) && !pthread_mutex_unlock(mutexes[2]));
    evict_all();
    return NULL;
}

CASE(robust_mutexes) {
    mutexes[0] = make_mutex(far_zeros(), PTHREAD_PRIO_NONE, PTHREAD_MUTEX_ROBUST, PTHREAD_PROCESS_PRIVATE, PTHREAD_MUTEX_NORMAL);
    mutexes[1] = make_mutex(far_zeros(), PTHREAD_PRIO_INHERIT, PTHREAD_MUTEX_ROBUST, PTHREAD_PROCESS_PRIVATE, PTHREAD_MUTEX_NORMAL);
    mutexes[2] = make_mutex(far_zeros(), PTHREAD_PRIO_NONE, PTHREAD_MUTEX_ROBUST, PTHREAD_PROCESS_PRIVATE, PTHREAD_MUTEX_RECURSIVE);
    evict_all();
    CHECK(!pthread_join(start(die_holding_all, NULL), NULL));
    evict_all();
    for (int i = 0; i < 3; i++) CHECK(pthread_mutex_trylock(mutexes[i]) == EOWNERDEAD);
}

// The kernel reaches the mutex that another process waits for only by way of the far one.
CASE(robust_list_of_a_dying_process) {
    void *shared = mmap(NULL, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    CHECK(!pthread_mutex_lock(make_mutex(shared, PTHREAD_PRIO_NONE, PTHREAD_MUTEX_ROBUST, PTHREAD_PROCESS_SHARED, PTHREAD_MUTEX_NORMAL)));
    if (!fork()) {
        struct timespec deadline = {.tv_sec = time(NULL) + 120};
        CHECK(pthread_mutex_timedlock(shared, &deadline) == EOWNERDEAD);
        _exit(write(1, "ok\n", 3) != 3);
    }
    CHECK(!pthread_mutex_lock(make_mutex(far_zeros(), PTHREAD_PRIO_NONE, PTHREAD_MUTEX_ROBUST, PTHREAD_PROCESS_PRIVATE, PTHREAD_MUTEX_NORMAL)));
    evict_all();
    _exit(0);
}

// It works on local memory. A job must refuse it.
CASE(own_robust_list) {
    static struct robust_list_head local_head = {.list = {&local_head.list}};
    if (syscall(SYS_set_robust_list, &local_head, sizeof local_head) && errno == ENOSYS &&
        bare_syscall(SYS_set_robust_list, (long)&local_head, sizeof local_head, 0, 0) == -ENOSYS &&
        bare_syscall(SYS_set_robust_list, (long)far_zeros(), sizeof local_head, 0, 0) == -ENOSYS)
        exit(REFUSED);
}

static atomic_int may_exit;

static int exit_when_told(void *registers_itself) {
    if (registers_itself) bare_syscall(SYS_set_tid_address, (long)word, 0, 0, 0);
    while (!may_exit) bare_syscall(SYS_sched_yield, 0, 0, 0, 0);
    return 0;
}

static void await_cleared_id(int flag) {
    static char stack[64 * KIB];
    const int thread = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD;
    *(word = far_zeros()) = 1;
    may_exit = 0;
    pid_t id = clone(exit_when_told, stack + sizeof stack, thread | flag, flag ? NULL : stack, NULL, NULL, flag ? word : NULL);
    CHECK(id > 0);
    evict_all();
    may_exit = 1;
    while (!tgkill(getpid(), id, 0)) sched_yield();
    CHECK(!*word);
}

CASE(cleared_thread_ids) {
    await_cleared_id(CLONE_CHILD_CLEARTID);
    await_cleared_id(0);
}

extern const ptrdiff_t __rseq_offset;

// The kernel writes there whenever the thread has been preempted, which may be while it holds a lock of the cache's.
static void *run_with_far_rseq(void *area) {
    const long bytes = 32, unregister = 1, signature = 0x53053053;
    syscall(SYS_rseq, (char *)__builtin_thread_pointer() + __rseq_offset, bytes, unregister, signature);
    CHECK(!syscall(SYS_rseq, area, bytes, 0, signature));
    for (int round = 0; round < 3; round++) evict_all(), CHECK(!farside_sync());
    CHECK(((volatile int *)area)[1] >= 0 && !syscall(SYS_rseq, area, bytes, unregister, signature));
    return NULL;
}

CASE(restartable_sequences) { CHECK(!pthread_join(start(run_with_far_rseq, (void *)((uintptr_t)far_zeros() & -PAGE)), NULL)); }

static volatile sig_atomic_t signals_handled;

static void count_signal(int _) { signals_handled++; }

CASE(far_signal_stack) {
    CHECK(!sigaltstack(&(stack_t){.ss_sp = far_zeros(), .ss_size = MIB}, NULL));
    CHECK(!sigaction(SIGUSR1, &(struct sigaction){.sa_handler = count_signal, .sa_flags = SA_ONSTACK}, NULL));
    evict_all();
    CHECK(!raise(SIGUSR1) && signals_handled == 1);
}
