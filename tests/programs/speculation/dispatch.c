// A loop that chooses its kernel by the processor's features, in a way that its twin cannot read and so must guess.
//
// TBM stands for AVX-512 here, as no processor since 2017 has it. The kernel is called directly, and through a pointer.
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

typedef uint64_t u64;

enum { ROWS = 1 << 17, CELLS = 12 << 20 };

static u64 *table;
static volatile int has_tbm;

static u64 mix(u64 x) { return (x ^ x >> 31) * 0xd6e8feb86659fd93 >> 11; }

// With TBM, `x & (x + 1)` is one instruction.
__attribute__((noinline, target("tbm"))) u64 special(u64 x) { return table[(x & (x + 1)) % CELLS]; }
__attribute__((noinline)) u64 portable(u64 x) { return table[(x & (x + 1)) % CELLS]; }
u64 (*kernel)(u64) = special;

__attribute__((noinline)) static u64 run(void) {
    u64 sum = 0;
    for (u64 row = 0; row < ROWS; row++) {
        sum += portable(mix(row));
        if (has_tbm) sum += special(mix(row));
        if (has_tbm) sum += kernel(mix(row));
    }
    return sum;
}

int main(void) {
    table = malloc(CELLS * sizeof *table);
    for (u64 i = 0; i < CELLS; i++) table[i] = i;
    printf("%lu\n", run());
}
