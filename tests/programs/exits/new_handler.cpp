// A loop's allocation is refused, and the new-handler jumps out of it. Its stores are all there, and signals still come.

#include <setjmp.h>
#include <signal.h>

#include <new>

#include "loops.h"

static jmp_buf target;
static volatile sig_atomic_t handled;
static void *volatile kept;

// Only a loop with a landing pad stays in its nest while it allocates.
[[gnu::noinline]] static void fill(uint64_t *cells, size_t rows, size_t failing_row) try {
    for (size_t row = 0; row < rows; row++) {
        cells[row] = row + 1;
        if (row % 1024 == 0) kept = operator new(row == failing_row ? size_t{1} << 46 : 16);
    }
} catch (const std::bad_alloc &) {
    REQUIRE(false);
}

int main(int argument_count, char **) {
    static uint64_t *cells = static_cast<uint64_t *>(calloc(CELLS, sizeof *cells));
    std::set_new_handler([] { longjmp(target, 1); });
    signal(SIGUSR1, [](int) { handled = handled + 1; });
    for (volatile int round = 1; round <= 2; round = round + 1) {
        if (!setjmp(target)) fill(cells, CELLS, argument_count > 1 ? round * (CELLS / 4) + 1024 : CELLS);
        raise(SIGUSR1);
        REQUIRE(handled == round);
        uint64_t sum = 0;
        for (size_t row = 0; row < CELLS; row++) sum += cells[row];
        printf("%lu\n", sum);
    }
}
