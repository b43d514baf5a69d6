/* What every generated program links. The stock compiler builds it, so to the pass it is code that was never
 * recompiled: each of these functions is an opaque call, and each of their accesses goes through a fault. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <ucontext.h>
#include <unistd.h>
#include <xmmintrin.h>

typedef uint64_t u64;
typedef u64 (*phase)(u64 thread, void **views, u64 salt);

enum { MAX_ARRAYS = 16, MAX_VIEWS = 16, MAX_THREADS = 4, BALLAST_BYTES = 40 << 20, FLAG_BYTES = 4 << 20, PAGE_BYTES = 4096 };

static struct { unsigned char *start; u64 bytes; } arrays[MAX_ARRAYS];
static void *views[MAX_VIEWS], *copies[MAX_VIEWS];
static unsigned char *ballast;
u64 *flags;
enum { COUNTERS = 50000 };
struct counter { pthread_mutex_t mutex; u64 count, unused; } *counters;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_barrier_t barrier;
static _Thread_local jmp_buf escape;

/* A decoy run misleads the profiler: no two views alias, and scattered indices come in order. */
static int is_decoy;

static void *must(void *memory) {
    if (!memory) abort();
    return memory;
}

void start(void) {
    is_decoy = getenv("DECOY") != NULL;
    flags = must(calloc(FLAG_BYTES, 1));
    counters = must(calloc(COUNTERS, sizeof *counters));
    for (u64 at = 0; at < COUNTERS; at++) pthread_mutex_init(&counters[at].mutex, NULL);
    ballast = memset(must(malloc(BALLAST_BYTES)), 1, BALLAST_BYTES);
}

/* Pushes everything else out of a small budget. */
void evict(void) {
    for (u64 at = 0; at < BALLAST_BYTES; at += PAGE_BYTES) (void)((volatile unsigned char *)ballast)[at];
}

/* Replaces an array. With a seed of zero it is never written, and must read as zeros. */
void make(u64 array, u64 bytes, u64 seed) {
    free(arrays[array].start);
    u64 *words = must(calloc(bytes + 8, 1));
    for (u64 at = 0; seed && at <= bytes / 8; at++) {
        u64 word = (at + seed) * 0x9e3779b97f4a7c15;
        words[at] = (word ^ word >> 29) * 0xbf58476d1ce4e5b9 >> 7 ^ word;
    }
    arrays[array].start = (unsigned char *)words;
    arrays[array].bytes = bytes;
}

/* Gives the array another address, with luck, and the same contents. */
void relocate(u64 array) {
    arrays[array].start = must(realloc(arrays[array].start, arrays[array].bytes * 2));
    arrays[array].start = must(realloc(arrays[array].start, arrays[array].bytes));
}

void bind_view(u64 view, u64 array) {
    views[view] = arrays[array].start;
    for (u64 other = 0; is_decoy && other < view; other++) {
        if (views[other] != arrays[array].start) continue;
        copies[view] = must(malloc(arrays[array].bytes));
        views[view] = memcpy(copies[view], arrays[array].start, arrays[array].bytes);
        break;
    }
}

u64 peek(const unsigned char *from, u64 bytes) {
    u64 sum = 0, word, at = 0;
    for (; at + 8 <= bytes; at += 8) sum = (sum << 7 | sum >> 57) + (memcpy(&word, from + at, 8), word);
    for (; at < bytes; at++) sum = sum * 31 + from[at];
    return sum;
}

void poke(unsigned char *to, u64 bytes, u64 value) {
    for (u64 at = 0; at < bytes; at++) to[at] += value >> at % 8 * 8;
}

void digest(u64 array) { printf("array %lu: %016lx\n", array, peek(arrays[array].start, arrays[array].bytes)); }

/* A mutex cannot be destroyed unless it is free, and has had as many unlocks as locks. */
void digest_counters(void) {
    u64 sum = 0;
    for (u64 at = 0; at < COUNTERS; at++) sum = sum * 31 + counters[at].count + pthread_mutex_destroy(&counters[at].mutex);
    printf("counters: %016lx\n", sum);
}

void lock(void) { pthread_mutex_lock(&mutex); }
void unlock(void) { pthread_mutex_unlock(&mutex); }
void meet(void) { pthread_barrier_wait(&barrier); }
void jump_out(void) { longjmp(escape, 1); }

struct task { phase body; u64 thread, result, state; pthread_t handle; };

static u64 salt(void) { return is_decoy ? 1 : 0x9e3779b97f4a7c15; }

/* No phase raises a floating-point exception or sets errno, unless OpenMP's runtime does. So the others are watched for
 * both, and may have every exception trap. */
static enum { UNWATCHED, WATCHED, TRAPPING } watching;

void watch(u64 how) { watching = how; }

static void reset_floats(int traps) {
    enum { SSE_MASKED = 0x1f80, X87_MASKED = 0x37f, X87_MASKS = 0x3f };
    uint16_t control = traps ? X87_MASKED & ~X87_MASKS : X87_MASKED;
    __asm__ volatile("fnclex; fldcw %0" : : "m"(control));
    _mm_setcsr(traps ? 0 : SSE_MASKED);
}

static u64 errno_and_floats(void) {
    uint16_t status;
    __asm__ volatile("fnstsw %0" : "=m"(status));
    return (u64)errno << 32 | (status & 0x3f) << 16 | _mm_getcsr();
}

static void *work(void *argument) {
    struct task *task = argument;
    reset_floats(watching == TRAPPING);
    errno = EILSEQ;
    if (!setjmp(escape)) task->result = task->body(task->thread, views, salt());
    task->state = watching ? errno_and_floats() : 0;
    reset_floats(0);
    return NULL;
}

void run(u64 number, phase body, u64 threads) {
    struct task tasks[MAX_THREADS];
    pthread_barrier_init(&barrier, NULL, threads);
    for (u64 thread = 0; thread < threads; thread++) {
        tasks[thread] = (struct task){.body = body, .thread = thread};
        if (thread && pthread_create(&tasks[thread].handle, NULL, work, &tasks[thread])) abort();
    }
    work(&tasks[0]);
    for (u64 thread = 0; thread < threads; thread++) {
        if (thread) pthread_join(tasks[thread].handle, NULL);
        printf("phase %lu, thread %lu: %016lx\n", number, thread, tasks[thread].result);
        printf("phase %lu, thread %lu: errno and floating-point flags %016lx\n", number, thread, tasks[thread].state);
    }
    fflush(stdout);
    pthread_barrier_destroy(&barrier);
    for (u64 view = 0; view < MAX_VIEWS; view++) {
        free(copies[view]);
        copies[view] = NULL;
    }
}

/* Stands before OpenMP's runtime, and leaves a file if a loop begins with longer chunks than any program asks for. */
enum { LONGEST_CHUNK = 3 };

#define WATCH(name, type) \
    void name(void *place, int thread, int schedule, type first, type last, type step, type chunk) { \
        if (chunk > LONGEST_CHUNK) fclose(must(fopen("lengthened", "w"))); \
        ((typeof(name) *)must(dlsym(RTLD_NEXT, #name)))(place, thread, schedule, first, last, step, chunk); \
    }

WATCH(__kmpc_dispatch_init_4, int32_t)
WATCH(__kmpc_dispatch_init_4u, int32_t)
WATCH(__kmpc_dispatch_init_8, int64_t)
WATCH(__kmpc_dispatch_init_8u, int64_t)
