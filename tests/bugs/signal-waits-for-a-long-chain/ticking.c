// Follows chains through a large table, in a loop that a plan can serve. All have one hop, but for the last. Meanwhile it counts the ticks
// of a timer, each of which is set by the handler of the last, and prints that count to standard error.
//
//   ticking MIB WALKS HOPS

#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static volatile long ticks;

static void tick(int signal) { ticks++, ualarm(500, 0); }

static uint64_t mix(uint64_t x) {
    x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
    return (x ^ (x >> 27)) * 0x94d049bb133111eb;
}

__attribute__((noinline)) static uint64_t walk_all(const uint64_t *nodes, size_t count, size_t walks, size_t hops) {
    uint64_t total = 0;
    for (size_t walk = 1; walk <= walks; walk++) {
        uint64_t found = 0;
        for (size_t hop = 0; hop <= walk / walks * hops; hop++) found = nodes[mix(found + walk + hop) % count];
        total += found;
    }
    return total;
}

int main(int argc, char **argv) {
    size_t count = ((size_t)atoi(argv[1]) << 20) / sizeof(uint64_t);
    uint64_t *nodes = malloc(count * sizeof *nodes);
    for (size_t at = 0; at < count; at++) nodes[at] = mix(at);
    signal(SIGALRM, tick), tick(0);
    printf("%lu\n", walk_all(nodes, count, atoi(argv[2]), atoi(argv[3])));
    fprintf(stderr, "ticks %ld\n", ticks);
}
