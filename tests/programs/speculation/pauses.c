// Follows long chains through a large table, and is disturbed while its twins are in the middle of later walks.
// Each walk reads a global page of its own at every hop, unless that was closed before the walk began. So a twin may be about to read one that is closed.
//
//   pauses MIB WALKS DISTURBANCES
//
// Each letter is a new thread's: a signal's handler protects (p), jumps (j), forks (f) or switches fiber (s); another thread protects (t); or nothing happens (n).

#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <ucontext.h>
#include <unistd.h>

enum { HOPS = 40, MOST_WALKS = 1 << 12, PAGE = 4096 };

static uint64_t *nodes, *ends;
static size_t count, walks, next_disturbed;
static char pages[MOST_WALKS][PAGE] __attribute__((aligned(PAGE))), is_closed[MOST_WALKS], disturbance;
static volatile sig_atomic_t is_ready, is_done;
static volatile size_t finished[2];
static sigjmp_buf again;
static ucontext_t fibers[2];
static int fiber;

static uint64_t mix(uint64_t x) {
    x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
    return (x ^ (x >> 27)) * 0x94d049bb133111eb;
}

__attribute__((noinline)) static void hop(uint64_t *recent, size_t step, const char *page) {
    uint64_t key = mix(recent[step % 16] + recent[(step + 5) % 16]);
    recent[(step + 1) % 16] += nodes[key % count] + page[key % PAGE];
}

__attribute__((noinline)) static void walk_all(int half) {
    uint64_t recent[16];
    for (size_t walk = finished[half]; walk < walks; finished[half] = ++walk) {
        atomic_signal_fence(memory_order_seq_cst);
        const char *page = pages[is_closed[walk] ? 0 : walk];
        for (int at = 0; at < 16; at++) recent[at] = mix(16 * (2 * walk + half) + at + ((uint64_t)disturbance << 32));
        for (size_t step = 0; step < HOPS; step++) hop(recent, step, page);
        ends[2 * walk + half] = recent[HOPS % 16];
    }
}

// A jump or a fork undoes what has been fetched, so each must be earned by progress.
static int is_due(void) { return !is_done && finished[0] >= next_disturbed && (next_disturbed = finished[0] + 32); }

static void close_page(void) {
    size_t walk = finished[0] + 8;
    is_closed[walk] = 1;
    atomic_thread_fence(memory_order_seq_cst);
    if (finished[0] + 4 < walk && mprotect(pages[walk], PAGE, PROT_NONE)) abort();
}

static void disturb(int signal) {
    int status, now = is_due() ? disturbance : 0;
    if (now == 'p') close_page();
    if (now == 'f') {
        // The child goes back to the loop for a walk.
        if (!fork()) disturbance = 'c', walks = finished[0] + 1;
        else if (wait(&status) < 0 || status) abort();
    }
    if (now == 'j') siglongjmp(again, 1);
    if (now == 's' || fiber) fiber = !fiber, swapcontext(&fibers[!fiber], &fibers[fiber]);
    is_ready = 1;
}

static void second_fiber(void) {
    is_ready = 1;
    for (walk_all(1);;) pause();
}

static void *work(void *unused) {
    static char stack[1 << 18];
    getcontext(&fibers[1]);
    fibers[1].uc_stack = (stack_t){.ss_sp = stack, .ss_size = sizeof stack};
    makecontext(&fibers[1], second_fiber, 0);
    sigsetjmp(again, 1);
    is_ready = 1;
    walk_all(0);
    is_done = 1;
    atomic_signal_fence(memory_order_seq_cst);
    if (disturbance == 'c') _exit(0);
    walk_all(1);
    return 0;
}

int main(int argc, char **argv) {
    count = ((size_t)atoi(argv[1]) << 20) / sizeof *nodes, walks = atoi(argv[2]);
    nodes = malloc(count * sizeof *nodes), ends = calloc(2 * walks + 2, sizeof *ends);
    for (size_t at = 0; at < count; at++) nodes[at] = mix(at);
    signal(SIGUSR1, disturb);
    for (char *letter = argv[3]; (disturbance = *letter); letter++) {
        pthread_t worker;
        finished[0] = finished[1] = next_disturbed = is_ready = is_done = 0;
        pthread_create(&worker, 0, work, 0);
        while (usleep(3000), !is_done) {
            if (disturbance == 't' && is_due()) close_page();
            if (disturbance != 't' && is_ready) is_ready = 0, pthread_kill(worker, SIGUSR1);
        }
        pthread_join(worker, 0);
        uint64_t total = 0;
        for (size_t at = 0; at < 2 * walks; at++) total += ends[at];
        printf("%c %lu\n", disturbance, total);
    }
}
