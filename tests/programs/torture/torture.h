// What the torture cases share. Each case checks itself, and passes on local memory too unless it says otherwise.
#pragma once
#define _GNU_SOURCE

#include <errno.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#if __has_include(<farside.h>)
#include <farside.h>
#else
static inline int farside_sync(void) { return 0; }
#endif

#define KIB ((size_t)1 << 10)
#define MIB ((size_t)1 << 20)
#define PAGE (4 * KIB)
#define LINE (2 * MIB)

// The status of what cannot be made right on far memory.
#define REFUSED 78

#define CHECK(condition) ((condition) ? (void)0 : fail(__FILE__, __LINE__, #condition))

// Defines a case that the command line can name.
#define CASE(name)                                                                                                     \
    static void name(void);                                                                                            \
    __attribute__((constructor)) static void add_##name(void) { add_case(#name, name); }                               \
    static void name(void)

extern size_t thread_count;

void add_case(const char *name, void (*run)(void));
_Noreturn void fail(const char *file, int line, const char *condition);

// A malloc that succeeds, and that the compiler cannot see through.
void *allocate(size_t bytes);

// Fills memory with bytes that depend on `seed` and on their offset, or checks that it holds them, or zeros.
void fill(void *memory, size_t bytes, uint64_t seed);
int is_filled(const void *memory, size_t bytes, uint64_t seed);
int is_zero(const void *memory, size_t bytes);

// Writes more than the budget holds, which sends everything else to the lenders.
void evict_all(void);

// Runs `work` on `thread_count` threads at once.
void in_parallel(void (*work)(size_t thread));

// Likewise, while one more thread keeps evicting.
void under_pressure(void (*work)(size_t thread));

// Allocates small blocks until they no longer come from the pool that stays local.
void exhaust_pool(void);

static inline uint64_t mix(uint64_t x) {
    x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
    x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
    return x ^ (x >> 31);
}

static inline uint64_t next_random(uint64_t *state) { return mix(*state += 0x9e3779b97f4a7c15); }

// A system call that no library sees. It returns the negated errno.
static inline long bare_syscall(long number, long a, long b, long c, long d) {
    register long r10 __asm__("r10") = d, r8 __asm__("r8") = 0, r9 __asm__("r9") = 0;
    __asm__ volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c), "r"(r10), "r"(r8), "r"(r9) : "rcx", "r11", "memory");
    return number;
}
