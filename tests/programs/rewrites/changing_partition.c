// A partition adds a variable to each row. It also stores near that variable, and now and then onto its first or its last byte.
//
//   changing_partition MEBIBYTES [below|above]
//
// Without a side, as in the profile, no store reaches the variable.
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { PARTS = 256, NEAR_BYTES = 4096 };
typedef uint64_t __attribute__((aligned(1))) Unaligned;

static uint64_t mix(uint64_t x) { return x *= 0x9e3779b97f4a7c15, x ^= x >> 32, x * 0xbf58476d1ce4e5b9; }

__attribute__((noinline)) void partition(const uint64_t *in, uint64_t *out, size_t rows, size_t *ends, char *near,
                                         const uint64_t *salt) {
#pragma clang loop unroll(disable)
    for (size_t i = 0; i < rows; i++) {
        uint64_t row = in[i];
        *(Unaligned *)(near + (row >> 20) % NEAR_BYTES) = row;
        size_t place = ends[row >> 56]++;
        out[place] = row + *salt;
    }
}

int main(int count, char **arguments) {
    size_t rows = atol(arguments[1]) << 17, *ends = calloc(PARTS + 1, sizeof *ends);
    uint64_t *in = malloc(rows * sizeof *in), *out = malloc(rows * sizeof *out), digest = 0;
    for (size_t i = 0; i < rows; i++) in[i] = mix(i), ends[(mix(i) >> 56) + 1]++;
    for (size_t part = 0; part < PARTS; part++) ends[part + 1] += ends[part];

    char *salt = (char *)calloc(3, NEAR_BYTES) + NEAR_BYTES + 8;
    char *near = count < 3 ? salt + 8 : strcmp(arguments[2], "above") ? salt - 7 - (NEAR_BYTES - 1) : salt + 7;
    partition(in, out, rows, ends, near, (uint64_t *)salt);
    for (size_t i = 0; i < rows; i++) digest = mix(digest ^ out[i]);
    printf("%016lx\n", digest);
}
