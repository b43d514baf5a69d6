// Independent chains of loads, handed out in chunks by OpenMP. Another loop follows, which is nested less deeply than theirs.
//
//   chunks MIB WALKS

#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

#define HOPS 8

static uint64_t mix(uint64_t x) {
    x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
    return (x ^ (x >> 27)) * 0x94d049bb133111eb;
}

int main(int argc, char **argv) {
    size_t count = ((size_t)atoi(argv[1]) << 20) / sizeof(uint64_t), walks = atoi(argv[2]);
    uint64_t *nodes = malloc(count * sizeof(uint64_t)), total = 0;
    for (size_t at = 0; at < count; at++) nodes[at] = mix(at);
#pragma omp parallel num_threads(2) reduction(+ : total)
    {
#pragma omp for schedule(dynamic, 128) nowait
        for (size_t walk = 0; walk < walks; walk++) {
            uint64_t found = walk;
            for (int hop = 0; hop < HOPS; hop++) found = nodes[mix(found + walk) % count];
            total += found;
        }
        for (size_t sample = 0; sample < walks / 8; sample++) total += nodes[mix(~sample) % count];
    }
    printf("%lu\n", total);
}
