// Three loops whose stores wait in three kinds of buffer, and a check that none of those stores is lost.

#include <sys/mman.h>
#include <unistd.h>

#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>

constexpr size_t CELLS = 8 << 20, BATCH = 1 << 14, INPUT_BYTES = 1 << 20;

#define REQUIRE(condition) ((condition) ? void() : (dprintf(1, "line %d: not so: %s\n", __LINE__, #condition), _exit(1)))

// A mapped file of ones. A loop raises SIGBUS where it is cut short, SIGSEGV where it is protected, and SIGFPE at a zero.
static int input_file;
static volatile uint8_t *input;

static void map_input() {
    input_file = memfd_create("input", 0);
    REQUIRE(ftruncate(input_file, INPUT_BYTES) == 0);
    void *bytes = mmap(nullptr, INPUT_BYTES, PROT_READ | PROT_WRITE, MAP_SHARED, input_file, 0);
    input = static_cast<uint8_t *>(memset(bytes, 1, INPUT_BYTES));
}

enum Pattern { APPEND, SCATTER, UPDATE };

// Row after row visits the cells in some order, again and again. Each cell holds the number of its visits.
struct Loop {
    Pattern pattern;
    uint64_t *cells = static_cast<uint64_t *>(calloc(CELLS, sizeof *cells));
    volatile size_t done = 0, limit = SIZE_MAX;
    // Called after each batch.
    void (*callee)() = nullptr;

    explicit Loop(Pattern pattern) : pattern(pattern) {}
    ~Loop() { free(cells); }
    void run();
    void check() const;
    size_t place(size_t row) const;
};

static size_t shuffle(size_t row) {
    row = row * 0x9e3779b97f4a7c15 % CELLS;
    return (row ^ row >> 11) * 0xbf58476d1ce4e5b9 % CELLS;
}

size_t Loop::place(size_t row) const { return pattern == APPEND ? row % CELLS : shuffle(row); }

template <Pattern pattern> [[gnu::noinline]] static void visit(Loop &loop, uint64_t *cells, volatile uint8_t *ones) {
    for (size_t row = loop.done; row < loop.limit;) {
        size_t end = (row / BATCH + 1) * BATCH, visits = row / CELLS + 1, pass_start = row / CELLS * CELLS;
        for (; row < end; row++) {
            size_t zero = uint32_t(row) % ones[row % INPUT_BYTES];
            if (pattern == APPEND) cells[row - pass_start] = visits + zero;
            if (pattern == SCATTER) cells[shuffle(row)] = visits + zero;
            if (pattern == UPDATE) cells[shuffle(row)] += 1 + zero;
            loop.done = row + 1;
        }
        if (loop.callee) loop.callee();
    }
}

[[gnu::noinline]] void Loop::run() {
    (pattern == APPEND ? visit<APPEND> : pattern == SCATTER ? visit<SCATTER> : visit<UPDATE>)(*this, cells, input);
}

static uint64_t weight(size_t cell) { return (cell ^ cell >> 7) * 0x94d049bb133111eb | 1; }

// The row that was under way may have stored, or not.
[[gnu::noinline]] void Loop::check() const {
    uint64_t found = 0, expected = 0, rows = done;
    for (size_t cell = 0; cell < CELLS; cell++) found += (cells[cell] - rows / CELLS) * weight(cell);
    for (size_t row = 0; row < rows % CELLS; row++) expected += weight(place(row));
    REQUIRE(rows > 0 && (found == expected || found == expected + weight(place(rows))));
}
