// Keeps keys from forked children and from core dumps. Usage: withheld forks|core
#define _GNU_SOURCE
#include "positions.h"
#include <signal.h>
#include <sys/syscall.h>

// No constant in the program spells a key.
static char *write_key(volatile char *place, char first) {
    for (volatile int at = 0; at < 20; at++) place[at] = first + at * 7 % 26;
    return (char *)place;
}

static pid_t bare_fork(void) { return syscall(SYS_fork); }

// The first byte that a child finds there, or -1 if it crashes.
static int child_reads(volatile char *place, pid_t (*split)(void)) {
    int status;
    if (!split()) _exit(*place);
    CHECK(wait(&status) > 0 && (WIFEXITED(status) || WTERMSIG(status) == SIGSEGV));
    return WIFEXITED(status) ? WEXITSTATUS(status) : -1;
}

static void forks(char *area) {
    char *key = write_key(area + MIB, 'a'), *neighbour = write_key(key + PAGE, 'A');
    CHECK(!madvise(key, PAGE, MADV_DONTFORK));
    for (int turn = 0; turn < 2; turn++, crowd()) {
        CHECK(child_reads(key, fork) == -1 && child_reads(key, bare_fork) == -1);
        CHECK(child_reads(neighbour, fork) == 'A');
    }
    CHECK(*key == 'a' && !madvise(key, PAGE, MADV_DOFORK) && child_reads(key, fork) == 'a');

    // The advice moves and grows with its mapping, and ends with it.
    CHECK(!madvise(area, 4 * MIB, MADV_DONTFORK));
    CHECK((area = mremap(area, 4 * MIB, 64 * MIB, MREMAP_MAYMOVE)) != MAP_FAILED && area[MIB] == 'a');
    CHECK(child_reads(area + MIB, fork) == -1 && child_reads(area + 63 * MIB, fork) == -1);
    CHECK(mmap(area, PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == area);
    CHECK(child_reads(write_key(area, 'A'), fork) == 'A');
    CHECK(!munmap(area + MIB, PAGE) && child_reads(area + MIB, fork) != 'a');
    CHECK(!munmap(area, 64 * MIB) && child_reads(write_key(map(64 * MIB) + MIB, 'A'), fork) == 'A');
}

static void core(char *area) {
    volatile char *key = write_key(area + MIB, 'a'), *neighbour = write_key(key + PAGE, 'A');
    CHECK(!madvise(area, 4 * MIB, MADV_DONTDUMP) && !madvise((void *)neighbour, PAGE, MADV_DODUMP));
    crowd();
    // A core has only the pages that are local.
    CHECK(!mlock((void *)key, 2 * PAGE) && *key == 'a' && *neighbour == 'A');
    abort();
}

int main(int count, char **arguments) {
    become("worker");
    if (!strcmp(getenv("POSITION"), "worker")) crowd();
    char *area = map(4 * MIB);
    become("child");
    (strcmp(arguments[1], "core") ? forks : core)(area);
    puts("done");
}
