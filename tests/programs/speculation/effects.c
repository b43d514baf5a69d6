// Loops whose runahead slices run on values that would harm the program: zero divisors, wild pointers, endless chains.
//
// Each loop skips its harmful rows on the strength of a volatile load. A slice may not make that load, so it assumes that
// every row is wanted. After each loop the program prints its sum, errno, and the state of both floating-point units.
#define _GNU_SOURCE
#include <emmintrin.h>
#include <errno.h>
#include <fenv.h>
#include <math.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <unistd.h>

typedef uint64_t u64;

enum { ROWS = 16384, CELLS = 12 << 20, PAGE = 4096, HARMFUL_EVERY = 16 };

static u64 *table;
static volatile char is_wanted[ROWS];
static union row { u64 word; int64_t integer; double real; const void *pointer; } rows[ROWS];
static _Alignas(16) u64 harmless[ROWS];

static u64 mix(u64 x) { return (x ^ x >> 31) * 0xd6e8feb86659fd93 >> 11; }
static u64 bits(double real) { return (union row){.real = real}.word; }

// Defines a loop that looks up the cell that `key` hashes to, for each wanted row. It raises no exception by itself.
#define LOOP(name, key) \
    __attribute__((noinline)) static u64 name(const union row *restrict rows, u64 count, const u64 *table) { \
        u64 sum = 0; \
        for (u64 i = 0; i < count; i++) \
            if (is_wanted[i]) { \
                const union row *row = &rows[i]; \
                sum = sum * 31 + table[mix((key) + i) % CELLS]; \
            } \
        return sum; \
    }

LOOP(sse, bits(1024 / row->real))
LOOP(x87, bits(1024 / (long double)row->real * 3))
LOOP(rounding, bits(1 / (row->real + 1024.5)))
LOOP(maths_library, bits(__builtin_elementwise_fmod(1000.0, row->real)))
LOOP(division, INT64_MIN / row->integer + 1000 % row->word + (u64)(((__int128)i << 70) / row->integer))
LOOP(indirection, *(const u64 *)row->pointer)
LOOP(aligned_vector, _mm_movemask_epi8(_mm_add_epi8(*(const __m128i *)row->pointer, _mm_set1_epi8(i))))

__attribute__((noinline)) static u64 strict(const union row *rows, u64 count, const u64 *table) {
#pragma STDC FENV_ACCESS ON
    u64 sum = 0;
    for (u64 i = 0; i < count; i++)
        if (is_wanted[i]) sum += table[mix(i) % CELLS] + (u64)(1000 / rows[i].real);
    return sum;
}

// Each promise to the optimiser is false of the harmful rows.
static u64 promises(const union row *row) {
    __builtin_assume(row->integer > 0);
    u64 key = __builtin_clzl(row->word) + (1l << row->integer) + row->integer * 1000003 + ((const _Bool *)row)[7];
    switch (row->integer) {
    case 1: return key * 3;
    case 2: return key / 5 + harmless[row->word];
    case 4: return mix(key);
    case 8: return key;
    default: __builtin_unreachable();
    }
}
LOOP(undefined_behaviour, promises(row))

static u64 collatz_steps(u64 number) {
    u64 steps = 0;
    for (; number != 1; steps++) number = number % 2 ? 3 * number + 1 : number / 2;
    return steps;
}
LOOP(endless_loop, collatz_steps(row->word))

LOOP(no_return, row->integer > 0 ? row->word : (abort(), 0))

static u64 divide_in_assembly(u64 divisor) {
    u64 quotient = 1000, remainder = 0;
    __asm__("divq %2" : "+a"(quotient), "+d"(remainder) : "r"(divisor));
    return quotient;
}
LOOP(assembly, divide_in_assembly(row->word))

// None of these may change more often than the loop itself changes it.
u64 stored, added, calls, allocations;
_Thread_local u64 own;
__attribute__((noinline)) static u64 count_call(void) { return ++calls; }
LOOP(store, stored += row->word)
LOOP(atomic, __atomic_fetch_add(&added, 1, __ATOMIC_RELAXED) >> 60)
LOOP(thread_local, own += 3)
LOOP(call, (count_call(), row->word))
LOOP(volatile_load, *(const volatile u64 *)row->pointer)

static void *volatile kept;
LOOP(allocation, (free(kept), kept = malloc(row->word), allocations++, row->word))
LOOP(stack_array, ({ char array[row->word]; kept = array; row->word; }))

// Gives the wanted rows small powers of two, as `kind` says, and the others each of the harmful values in turn.
enum kind { INTEGERS, REALS, POINTERS };

static void fill(enum kind kind, const union row *harmful, u64 count) {
    for (u64 i = 0; i < ROWS; i++) {
        u64 power = 1 << mix(i) % 4;
        harmless[i] = mix(i);
        is_wanted[i] = i % HARMFUL_EVERY != 5;
        if (!is_wanted[i]) rows[i] = harmful[i / HARMFUL_EVERY % count];
        else if (kind == POINTERS) rows[i].pointer = &harmless[i & ~1];
        else rows[i] = kind == REALS ? (union row){.real = power} : (union row){.word = power};
    }
}
#define FILL(kind, ...) fill(kind, (union row[]){__VA_ARGS__}, sizeof((union row[]){__VA_ARGS__}) / sizeof(union row))

static void run(const char *name, u64 (*loop)(const union row *, u64, const u64 *), int traps) {
    static volatile u64 count = ROWS;
    feclearexcept(FE_ALL_EXCEPT);
    feenableexcept(traps);
    errno = EILSEQ;
    u64 sum = loop(rows, count, table);
    int error = errno;
    fenv_t state;
    fegetenv(&state);
    fedisableexcept(traps);
    printf("%s, traps %#x: %016lx, errno %d, SSE %#x, x87 %#x and %#x\n", name, traps, sum, error, state.__mxcsr,
           state.__control_word, state.__status_word & FE_ALL_EXCEPT);
}
#define RUN(loop) (run(#loop, loop, 0), run(#loop, loop, FE_ALL_EXCEPT))

// A shared mapping of a file stays local.
static char *map_file(u64 file_bytes, u64 bytes, int protection) {
    int file = memfd_create("effects", 0);
    char *start = ftruncate(file, file_bytes) ? MAP_FAILED : mmap(0, bytes, protection, MAP_SHARED, file, 0);
    if (start == MAP_FAILED) abort();
    close(file);
    return start;
}

static void wild_pointers(void) {
    char *unmapped = map_file(PAGE, PAGE, PROT_READ), *protected = map_file(PAGE, PAGE, PROT_NONE);
    char *truncated = map_file(PAGE, 2 * PAGE, PROT_READ | PROT_WRITE), *untouched = map_file(PAGE, PAGE, PROT_READ);
    char *volatile freed = memset(malloc(8 << 20), 1, 8 << 20), on_stack;
    // The kernel's clock pages are mapped as a device's memory is, and most of them have nothing behind them.
    char *device = (char *)getauxval(AT_SYSINFO_EHDR) - PAGE;
    *truncated = 1;
    free(freed);
    munmap(unmapped, PAGE);
    FILL(POINTERS, {.pointer = unmapped}, {.pointer = protected}, {.pointer = truncated + PAGE},
         {.pointer = truncated + PAGE - 4}, {.pointer = untouched}, {.pointer = freed + PAGE}, {.pointer = device},
         {.word = (u64)&on_stack - (64 << 20)}, {.word = 0}, {.word = 1ul << 60}, {.word = -4ul});
    RUN(indirection);
    RUN(volatile_load);
    unsigned char is_resident;
    mincore(untouched, PAGE, &is_resident);
    printf("a page that the program never read is %s\n", is_resident & 1 ? "resident" : "not resident");
}

static int is_done;

// Frees, unmaps and replaces what the harmful rows point to.
static void *churn(void *unused) {
    while (!__atomic_load_n(&is_done, __ATOMIC_RELAXED)) {
        char *far = memset(malloc(4 << 20), 1, PAGE), *local = memset(map_file(PAGE, PAGE, PROT_READ | PROT_WRITE), 1, PAGE);
        for (u64 i = 5; i < ROWS; i += HARMFUL_EVERY)
            __atomic_store_n(&rows[i].pointer, i / HARMFUL_EVERY % 2 ? local : far + i * 200, __ATOMIC_RELAXED);
        usleep(200);
        free(far);
        munmap(local, PAGE);
    }
    return unused;
}

static void vanishing_memory(void) {
    pthread_t thread;
    pthread_create(&thread, 0, churn, 0);
    for (int round = 0; round < 4; round++) RUN(indirection);
    __atomic_store_n(&is_done, 1, __ATOMIC_RELAXED);
    pthread_join(thread, 0);
}

// The allocator's slow paths compute with floating-point numbers too.
static u64 large_blocks(const union row *rows, u64 count, const u64 *table) {
    for (u64 bytes = 1000; bytes < 20 << 20; bytes *= 3) free(kept = memset(malloc(bytes), 1, bytes));
    return 0;
}

int main(void) {
    table = malloc(CELLS * sizeof *table);
    for (u64 i = 0; i < CELLS; i++) table[i] = mix(i);

    FILL(REALS, {.real = 0}, {.real = 3}, {.real = 0x1p-1060}, {.real = 0x1p1023}, {.real = __builtin_nans("")});
    RUN(sse);
    RUN(x87);
    RUN(maths_library);
    RUN(strict);
    fesetround(FE_UPWARD);
    run("rounding", rounding, 0);
    fesetround(FE_TONEAREST);

    FILL(INTEGERS, {.integer = 0}, {.integer = -1}, {.integer = INT64_MIN}, {.integer = INT64_MAX}, {.integer = 1l << 40});
    RUN(division);
    RUN(undefined_behaviour);
    RUN(endless_loop);
    RUN(no_return);
    RUN(assembly);
    RUN(store);
    RUN(atomic);
    RUN(thread_local);
    RUN(call);
    RUN(allocation);
    RUN(stack_array);
    RUN(large_blocks);
    printf("%lu stored, %lu added, %lu own, %lu calls, %lu allocations\n", stored, added, own, calls, allocations);

    FILL(POINTERS, {.pointer = (char *)harmless + 1}, {.pointer = (char *)harmless + 8});
    RUN(aligned_vector);
    wild_pointers();
    vanishing_memory();
}
