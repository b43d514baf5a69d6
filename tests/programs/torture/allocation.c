// The malloc family and anonymous mappings.
#include "torture.h"

#include <malloc.h>
#include <setjmp.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/wait.h>

#define READ_WRITE (PROT_READ | PROT_WRITE)
#define ANONYMOUS (MAP_PRIVATE | MAP_ANONYMOUS)

CASE(malloc_family) {
    for (size_t align = 8; align <= 16 * MIB; align *= 2) {
        for (size_t bytes = 1; bytes < 32 * MIB; bytes = bytes * 13 + 5) {
            void *blocks[3] = {aligned_alloc(align, bytes), memalign(align, bytes)};
            CHECK(!posix_memalign(&blocks[2], align, bytes));
            for (int i = 0; i < 3; i++) {
                void *volatile block = blocks[i];
                CHECK(block && (uintptr_t)block % align == 0 && malloc_usable_size(block) >= bytes);
                free(block);
            }
        }
    }
    volatile size_t huge = SIZE_MAX / 2;
    void *volatile block;
    CHECK(!(block = malloc(huge)) && errno == ENOMEM);
    CHECK(!(block = calloc(huge, 4)) && !(block = reallocarray(NULL, huge, 4)));
    CHECK(posix_memalign((void **)&block, 24, 8) == EINVAL);
    CHECK((block = valloc(1)) && (uintptr_t)block % PAGE == 0);
    CHECK((block = pvalloc(1)) && malloc_usable_size(block) >= PAGE);
    CHECK(!(block = realloc(allocate(0), 0)));
    errno = EDOM;
    free(allocate(20 * MIB));
    CHECK(*(volatile int *)&errno == EDOM);
    malloc_trim(0);
}

#define SLOTS 128

// Threads take blocks from each other through these slots. A block starts with its size, which seeds the rest.
static _Atomic(size_t *) slots[SLOTS];

static void trade_blocks(size_t thread) {
    uint64_t random = thread;
    for (int step = 0; step < 400; step++) {
        size_t scale = (size_t)16 << next_random(&random) % 20, bytes = scale + next_random(&random) % scale;
        _Atomic(size_t *) *slot = &slots[next_random(&random) % SLOTS];
        size_t *block = atomic_exchange(slot, NULL), old_bytes = block ? *block : 0;
        if (block && step % 2) {
            CHECK(block = realloc(block, bytes));
            CHECK(is_filled(block + 1, (bytes < old_bytes ? bytes : old_bytes) - sizeof *block, old_bytes));
        } else {
            CHECK(!block || is_filled(block + 1, old_bytes - sizeof *block, old_bytes));
            free(block);
            CHECK((block = calloc(1, bytes)) && is_zero(block, bytes));
        }
        *block = bytes;
        fill(block + 1, bytes - sizeof *block, bytes);
        free(atomic_exchange(slot, block));
    }
}

CASE(blocks_change_hands) { in_parallel(trade_blocks); }

static void grow_and_shrink(size_t thread) {
    uint8_t *vector = NULL;
    size_t bytes = 0, parts[64], count = 0;
    while (bytes < 24 * MIB) {
        size_t more = parts[count] = bytes / 2 + 7;
        CHECK(vector = realloc(vector, bytes + more));
        fill(vector + bytes, more, thread + count++);
        bytes += more;
    }
    while (count--) {
        bytes -= parts[count];
        CHECK(is_filled(vector + bytes, parts[count], thread + count));
        CHECK(vector = realloc(vector, bytes + 1));
    }
    free(vector);
}

CASE(growing_vectors) { in_parallel(grow_and_shrink); }

// What jemalloc and mimalloc do: reserve far more than the lenders have, align by trimming, commit and purge piecemeal.
CASE(own_allocator) {
    size_t reserved = (size_t)64 << 30, align = 32 * MIB, used = 80 * MIB;
    uint8_t *raw = mmap(NULL, reserved + align, PROT_NONE, ANONYMOUS | MAP_NORESERVE, -1, 0);
    CHECK(raw != MAP_FAILED);
    uint8_t *base = raw + align - (uintptr_t)raw % align;
    CHECK(!munmap(raw, base - raw));
    CHECK(!mprotect(base, used, READ_WRITE) && is_zero(base, used));
    fill(base, used, 1);

    uint8_t *later = base + reserved / 2 + 3 * PAGE;
    CHECK(mmap(later, 5 * MIB, READ_WRITE, ANONYMOUS | MAP_FIXED, -1, 0) == later);
    fill(later, 5 * MIB, 2);
    CHECK(!madvise(later + PAGE, 5 * MIB - 2 * PAGE, MADV_DONTNEED));
    evict_all();
    CHECK(is_filled(later, PAGE, 2) && is_zero(later + PAGE, 5 * MIB - 2 * PAGE));
    CHECK(!is_zero(later + 5 * MIB - PAGE, PAGE));

    uint8_t *middle = base + 40 * MIB + PAGE;
    CHECK(mmap(middle, 9 * MIB, PROT_NONE, ANONYMOUS | MAP_FIXED | MAP_NORESERVE, -1, 0) == middle);
    CHECK(!mprotect(middle, 9 * MIB, READ_WRITE) && is_zero(middle, 9 * MIB));
    CHECK(!madvise(middle, 9 * MIB, MADV_FREE) && !munmap(middle, 9 * MIB));
    CHECK(!madvise(base, used / 4, MADV_HUGEPAGE));
    evict_all();
    CHECK(is_filled(base, 40 * MIB + PAGE, 1));
    CHECK(!munmap(base, reserved));
}

static sigjmp_buf trap;

static void spring_trap(int signal) { siglongjmp(trap, signal); }

static int is_writable(volatile uint8_t *byte) {
    if (sigsetjmp(trap, 1)) return 0;
    *byte = *byte;
    return 1;
}

CASE(protections) {
    signal(SIGSEGV, spring_trap);
    uint8_t *base = mmap(NULL, 32 * MIB, PROT_NONE, ANONYMOUS, -1, 0);
    CHECK(base != MAP_FAILED && !is_writable(base + 20 * MIB) && !mprotect(base, 16 * MIB, READ_WRITE));
    uint8_t *guard = base + 3 * MIB, *frozen = base + 4 * MIB - PAGE, *code = base + 5 * MIB;
    fill(base, 5 * MIB, 1);
    memcpy(code, "\xb8\x2a\x00\x00\x00\xc3", 6); // mov eax, 42; ret
    evict_all();
    CHECK(!mprotect(guard, PAGE, PROT_NONE) && !mprotect(frozen, 2 * PAGE, PROT_READ));
    CHECK(!mprotect(code, PAGE, PROT_READ | PROT_EXEC));
    evict_all();
    CHECK(!farside_sync());
    CHECK(!is_writable(guard) && is_writable(guard + PAGE) && !is_writable(frozen + PAGE));
    CHECK(((int (*)(void))code)() == 42);
    CHECK(!mprotect(guard, PAGE, READ_WRITE) && is_writable(guard));
    evict_all();
    CHECK(is_filled(base, 5 * MIB, 1) && !munmap(base, 32 * MIB));

    // The addresses are as good as new.
    fill(base = allocate(32 * MIB), 32 * MIB, 2);
    evict_all();
    CHECK(is_filled(base, 32 * MIB, 2));
}

static void remap_repeatedly(size_t thread) {
    size_t bytes = 300 * KIB;
    uint8_t *mapping = mmap(NULL, bytes, READ_WRITE, ANONYMOUS, -1, 0);
    CHECK(mapping != MAP_FAILED);
    static const size_t pages[] = {200, 3000, 2900, 3100, 6000, 100};
    for (size_t i = 0; i < sizeof pages / sizeof *pages; i++) {
        size_t new_bytes = pages[i] * PAGE, kept = bytes < new_bytes ? bytes : new_bytes;
        fill(mapping, bytes, thread + i);
        CHECK((mapping = mremap(mapping, bytes, new_bytes, MREMAP_MAYMOVE)) != MAP_FAILED);
        CHECK(is_filled(mapping, kept, thread + i) && is_zero(mapping + kept, new_bytes - kept));
        bytes = new_bytes;
    }
    CHECK(!munmap(mapping, bytes));
}

CASE(remapping) { in_parallel(remap_repeatedly); }

enum { PURGED_PAGES = 4 * LINE / PAGE };

// A page's seed is 0 if it should read as zeros.
static void check_pages(const uint8_t *base, const uint64_t *seeds, size_t first, size_t count) {
    for (size_t page = first; page < first + count; page++)
        CHECK(seeds[page] ? is_filled(base + page * PAGE, PAGE, seeds[page]) : is_zero(base + page * PAGE, PAGE));
}

static void purge_and_reuse(size_t thread) {
    uint64_t seeds[PURGED_PAGES] = {0}, random = thread;
    uint8_t *base = mmap(NULL, PURGED_PAGES * PAGE, READ_WRITE, ANONYMOUS, -1, 0);
    CHECK(base != MAP_FAILED);
    for (size_t page = 0; page < PURGED_PAGES; page++) fill(base + page * PAGE, PAGE, seeds[page] = page + 1);
    for (int round = 0; round < 200; round++) {
        size_t count = 1 + next_random(&random) % 200, first = next_random(&random) % (PURGED_PAGES - count);
        int action = (int)(next_random(&random) % 4);
        if (action == 0) {
            CHECK(!madvise(base + first * PAGE, count * PAGE, MADV_DONTNEED));
            memset(seeds + first, 0, count * sizeof *seeds);
        } else if (action == 1) {
            CHECK(!madvise(base + first * PAGE, count * PAGE, MADV_FREE));
            for (size_t page = first; page < first + count; page++)
                fill(base + page * PAGE, PAGE, seeds[page] = next_random(&random) | 1);
        } else {
            check_pages(base, seeds, first, count);
        }
        if (round % 25 == 0) CHECK(!farside_sync());
    }
    check_pages(base, seeds, 0, PURGED_PAGES);
    CHECK(!munmap(base, PURGED_PAGES * PAGE));
}

// Allocators give up runs of pages whose lines are mapped, on the lenders, or anywhere between.
CASE(purging_parts_of_lines) { under_pressure(purge_and_reuse); }

CASE(purged_pages_after_fork_and_mremap) {
    uint8_t *base = mmap(NULL, 32 * MIB, READ_WRITE, ANONYMOUS, -1, 0);
    fill(base, 32 * MIB, 1);
    evict_all();
    CHECK(!madvise(base + MIB, MIB / 2, MADV_DONTNEED));
    pid_t child = fork();
    if (!child) _exit(is_filled(base, MIB, 1) && is_zero(base + MIB, MIB / 2) ? 0 : 1);
    int status;
    CHECK(waitpid(child, &status, 0) == child && status == 0);
    CHECK(mmap(NULL, 32 * MIB, READ_WRITE, ANONYMOUS, -1, 0) != MAP_FAILED);
    base = mremap(base, 32 * MIB, 40 * MIB, MREMAP_MAYMOVE);
    CHECK(base != MAP_FAILED && is_filled(base, MIB, 1) && is_zero(base + MIB, MIB / 2));
}
