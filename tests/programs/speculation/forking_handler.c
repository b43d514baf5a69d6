// A timer's handler forks in the middle of random updates, and each child goes back to them for a moment.
//
//   forking_handler MIB FORKS

#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

enum { BUSY_CELLS = 16, FEWEST_TURNS = 1 << 18 };

static uint64_t *cells;
static size_t count;
static volatile sig_atomic_t forks_left, is_child, failures;

static void set_timer(void) { setitimer(ITIMER_VIRTUAL, &(struct itimerval){.it_value.tv_usec = 5000}, 0); }

static void fork_once(int signal) {
    int status;
    if ((is_child = !fork())) return;
    failures += wait(&status) < 0 || status;
    if (--forks_left) set_timer();
}

__attribute__((noinline)) static uint64_t *cell(uint64_t turn) { return &cells[turn % BUSY_CELLS * 0x9e3779b97f4a7c15 % count]; }

__attribute__((noinline)) static void update(uint64_t turn) {
    if ((*cell(turn))++ != turn / BUSY_CELLS + 1) abort();
}

int main(int argc, char **argv) {
    count = ((size_t)atoi(argv[1]) << 20) / sizeof *cells;
    cells = malloc(count * sizeof *cells);
    for (size_t at = 0; at < count; at++) cells[at] = 1;
    signal(SIGVTALRM, fork_once);
    if ((forks_left = atoi(argv[2]))) set_timer();
    uint64_t turn = 0;
    while (!is_child && (forks_left || turn < FEWEST_TURNS)) update(turn++);
    for (int more = 0; more < BUSY_CELLS; more++) update(turn++);
    if (is_child) _exit(0);
    printf("%d children failed\n", failures);
}
