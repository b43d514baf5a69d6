// A loop that only the general tier can follow, while others store beside its variables and take its memory away.
//
// The loop's twin stores to `state`, on the loop's stack. Another thread and a signal handler count in the same sector of
// that, and none of their stores may be lost. The twin also guesses that every row is wanted, as most are. So it follows
// pointers to memory that is being freed or unmapped, and calls functions that the program never calls.
#define _GNU_SOURCE
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

typedef uint64_t u64;

enum { ROWS = 1 << 17, CELLS = 12 << 20, PAGE = 4096, KINDS = 64 };

struct state {
    _Alignas(64) u64 sum, cursor, by_thread, by_handler;
};

typedef u64 step(struct state *, const u64 *);
static u64 *table, harmless, forbidden_calls, thread_stores, handler_stores;
static const u64 *pointers[KINDS];
static step *steps[KINDS];
static struct state *shared;
static int is_done;

static u64 mix(u64 x) { return (x ^ x >> 31) * 0xd6e8feb86659fd93 >> 11; }

static u64 look_up(struct state *state, const u64 *pointer) { return table[mix(++state->cursor + *pointer) % CELLS]; }
static u64 update(struct state *state, const u64 *pointer) { return table[mix(~++state->cursor) % CELLS] += 2 * *pointer + 2048; }
static u64 forbidden(struct state *state, const u64 *pointer) { return forbidden_calls += write(1, "!", 1) + *pointer; }
static u64 endless(struct state *state, const u64 *pointer) {
    u64 below = steps[KINDS - 2](state, pointer);
    return table[below % CELLS];
}

// Each cell says whether its row is of one of the last four kinds, but only by being far does it hide that from the twin.
__attribute__((noinline)) static void run(struct state *state) {
    for (u64 row = 0; row < ROWS; row++) {
        u64 cell = mix(row) % CELLS, kind = cell % KINDS;
        if (table[cell] % KINDS < KINDS - 4) state->sum += steps[kind](state, __atomic_load_n(&pointers[kind], __ATOMIC_RELAXED));
    }
}

static void count_signal(int number) {
    __atomic_fetch_add(&shared->by_handler, 1, __ATOMIC_RELAXED);
    __atomic_fetch_add(&handler_stores, 1, __ATOMIC_RELAXED);
}

static void *disturb(void *loop_thread) {
    while (!__atomic_load_n(&is_done, __ATOMIC_RELAXED)) {
        int file = memfd_create("twins", 0);
        if (ftruncate(file, PAGE)) abort();
        u64 *local = mmap(0, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0), *far = memset(malloc(4 << 20), 1, PAGE);
        *local = 1;
        __atomic_store_n(&pointers[KINDS - 3], local, __ATOMIC_RELAXED);
        __atomic_store_n(&pointers[KINDS - 4], far, __ATOMIC_RELAXED);
        for (int i = 0; i < 10000; i++) __atomic_fetch_add(&shared->by_thread, 1, __ATOMIC_RELAXED), thread_stores++;
        pthread_kill(*(pthread_t *)loop_thread, SIGUSR1);
        usleep(200);
        free(far), munmap(local, PAGE), close(file);
    }
    return 0;
}

int main(void) {
    table = malloc(CELLS * sizeof *table);
    for (u64 i = 0; i < CELLS; i++) table[i] = i;
    for (u64 i = 0; i < KINDS; i++) pointers[i] = &harmless, steps[i] = i % 2 || i >= KINDS - 4 ? look_up : update;
    steps[KINDS - 1] = forbidden, steps[KINDS - 2] = endless;

    struct state state = {0};
    shared = &state;
    signal(SIGUSR1, count_signal);
    pthread_t self = pthread_self(), thread;
    pthread_create(&thread, 0, disturb, &self);
    run(&state);
    __atomic_store_n(&is_done, 1, __ATOMIC_RELAXED);
    pthread_join(thread, 0);
    signal(SIGUSR1, SIG_IGN);
    printf("sum %016lx, cursor %lu, %lu forbidden calls\n", state.sum, state.cursor, forbidden_calls);
    printf("%lu of the thread's stores lost, %lu of the handler's\n", thread_stores - state.by_thread, handler_stores - state.by_handler);
}
