// Many independent walks, each a long chain of dependent loads whose state lives in memory, across a call.
//
//   walks MIB WALKS

#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

#define HOPS 80

static uint64_t mix(uint64_t x) {
    x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
    return (x ^ (x >> 27)) * 0x94d049bb133111eb;
}

__attribute__((noinline)) static void hop(const uint64_t *nodes, size_t count, uint64_t *recent, int step) {
    uint64_t found = nodes[mix(recent[step % 16] + recent[(step + 5) % 16]) % count];
    recent[(step + 1) % 16] += found;
}

int main(int argc, char **argv) {
    size_t count = ((size_t)atoi(argv[1]) << 20) / sizeof(uint64_t), walks = atoi(argv[2]);
    uint64_t *nodes = malloc(count * sizeof(uint64_t)), total = 0, recent[16];
    for (size_t at = 0; at < count; at++) nodes[at] = mix(at);
    for (size_t walk = 0; walk < walks; walk++) {
        for (int at = 0; at < 16; at++) recent[at] = mix(16 * walk + at);
        for (int step = 0; step < HOPS; step++) hop(nodes, count, recent, step);
        total += recent[0];
    }
    printf("%lu\n", total);
}
