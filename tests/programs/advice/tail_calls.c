// Incremental snapshots by a write barrier: protect the data, note each page that faults, and copy only those.
// The handler ends in a jump to mprotect. Usage: tail_calls MIB
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

enum { PAGE = 4096, CHUNK = 16 * PAGE };
static char *data, dirty[1 << 16];

static void on_fault(int signal, siginfo_t *info, void *context) {
    size_t chunk = ((char *)info->si_addr - data) / CHUNK;
    dirty[chunk] = 1;
    mprotect(data + chunk * CHUNK, CHUNK, PROT_READ | PROT_WRITE);
}

__attribute__((noinline)) static void update(uint64_t *words, size_t count, int round) {
    for (size_t i = 0; i < count; i++) words[i] += i ^ round;
}

int main(int argc, char **argv) {
    size_t bytes = atol(argv[1]) << 20;
    data = mmap(0, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    char *copy = calloc(1, bytes);
    sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = on_fault, .sa_flags = SA_SIGINFO}, 0);
    for (int round = 0; round < 3; round++) {
        if (mprotect(data, bytes, PROT_READ)) return 2;
        update((uint64_t *)data, bytes / 8, round);
        size_t copied = 0;
        for (size_t chunk = 0; chunk < bytes / CHUNK; chunk++)
            if (((volatile char *)dirty)[chunk])
                memcpy(copy + chunk * CHUNK, data + chunk * CHUNK, CHUNK), dirty[chunk] = 0, copied++;
        printf("round %d: %zu chunks copied, snapshot %s\n", round, copied, memcmp(copy, data, bytes) ? "STALE" : "right");
    }
}
