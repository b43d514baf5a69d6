// touched_holes HOLES: unmaps every other page of a mapping, and prints how many of those the kernel could still read.
// The program's own accesses to them must raise SIGSEGV: at once, after an eviction, and beside a locked page.
#include "positions.h"
#include <setjmp.h>
#include <signal.h>

enum { BYTES = 32 * MIB };

static sigjmp_buf after_fault;
static void *volatile fault_address;
static int ends[2];

static void on_fault(int signal, siginfo_t *info, void *context) {
    fault_address = info->si_addr;
    siglongjmp(after_fault, 1);
}

static int faults(volatile char *page, int writes) {
    if (sigsetjmp(after_fault, 1)) return fault_address == page;
    if (writes) *page = 2;
    return *page & 0;
}

static int count_readable(char *start, int holes) {
    int readable = 0;
    for (int hole = 0; hole < holes; hole++) {
        char *page = start + (2 * hole + 1) * PAGE;
        CHECK(page[-PAGE] == 1);
        if (write(ends[1], page, 1) == 1) readable++;
        else CHECK(faults(page, hole % 2));
    }
    return readable;
}

int main(int count, char **arguments) {
    int holes = atoi(arguments[1]);
    char *start = memset(map(BYTES), 1, BYTES), line[999];
    CHECK(!pipe(ends) && !sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = on_fault, .sa_flags = SA_SIGINFO}, NULL));
    for (int hole = 0; hole < holes; hole++) CHECK(!munmap(start + (2 * hole + 1) * PAGE, PAGE));
    int readable = count_readable(start, holes);
    crowd();
    readable += count_readable(start, holes);

    // Touching the holes has not made a mapping of each.
    int mappings = 0;
    for (FILE *list = fopen("/proc/self/maps", "r"); fgets(line, sizeof line, list);) mappings++;
    CHECK(mappings < 5500);

    char *last = start + (2 * holes - 1) * PAGE;
    CHECK(!mlock(last - PAGE, PAGE) && !munmap(last + 2 * PAGE, PAGE));
    readable += count_readable(start, holes + 1);
    CHECK(!munlock(last - PAGE, PAGE));
    crowd();
    readable += count_readable(start, holes + 1);

    // Holes that have just been touched can be mapped again.
    for (int hole = holes; hole >= holes - 600; hole--) {
        char *page = start + (2 * hole + 1) * PAGE;
        CHECK(mmap(page, PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == page && !(*page)++);
    }
    crowd();
    for (int hole = holes; hole >= holes - 600; hole--) CHECK(start[(2 * hole + 1) * PAGE] == 1);
    printf("%d\n", readable);
}
