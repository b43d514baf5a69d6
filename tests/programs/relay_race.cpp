// usage: relay_race MIB STEPS SEED
// Threads take turns at a few blocks, and each step uses its block straight after another thread's. Most bytes are zeros, and
// every route to the lenders both makes and ends them. A block's steps depend only on the seed. It prints what each step read.
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cassert>
#include <condition_variable>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <mutex>
#include <thread>
#include <vector>
#if __has_include(<farside.h>)
#include <farside.h>
#else
static int farside_sync() { return 0; }
#endif

using Word = uint64_t;
constexpr size_t PAGE = 4096, PAGE_WORDS = PAGE / sizeof(Word), BLOCKS = 3, RUNNERS = 2, READERS = 4, BUCKETS = 64;
#define LOOP __attribute__((noinline)) static

static Word noise(Word i) { return i *= 0x9e3779b97f4a7c15, i = (i ^ i >> 29) * 0xbf58476d1ce4e5b9, i ^ i >> 32; }

// Calls through these are served by page faults.
static void *(*volatile copy_bytes)(void *, const void *, size_t) = memcpy;
static void *(*volatile set_bytes)(void *, int, size_t) = memset;

LOOP void append(Word *at, size_t n, Word salt, Word mask) {
    for (size_t i = 0; i < n; i++) at[i] = noise(i + salt) & mask;
}
LOOP void partition(Word *__restrict at, size_t *__restrict cursors, size_t n, Word salt) {
    for (size_t i = 0; i < n; i++) at[cursors[(i * 37 + i / BUCKETS) % BUCKETS]++] = noise(i + salt);
}
LOOP void scatter(Word *at, size_t n, Word salt) {
    for (size_t i = 0; i < n / 16; i++) at[noise(i + salt) % n] = i;
}
LOOP void update(Word *at, size_t n, Word salt) {
    for (size_t i = 0; i < n; i += 8) at[i] += salt;
}
LOOP void add_atomically(Word *at, size_t n, Word salt) {
    for (size_t i = 0; i < n / 32; i++) __atomic_fetch_add(&at[noise(i + salt) % n], i, __ATOMIC_SEQ_CST);
}
LOOP Word scan(const Word *at, size_t n) {
    Word sum = 0;
    for (size_t i = 0; i < n; i++) sum = sum * 3 + at[i];
    return sum;
}
LOOP Word scan_field(const Word *at, size_t n) {
    Word sum = 0;
    for (size_t i = 0; i < n; i += 8) sum = sum * 3 + at[i];
    return sum;
}
LOOP Word gather(const Word *at, size_t n, Word salt) {
    Word sum = 0;
    for (size_t i = 0; i < n / 16; i++) sum = sum * 3 + at[noise(i + salt) % n];
    return sum;
}
__attribute__((optnone, noinline)) static Word fault_in(const Word *at, size_t n, bool is_backwards = false) {
    Word sum = 0, page[PAGE_WORDS];
    for (size_t i = 0; i < n; i += PAGE_WORDS) {
        copy_bytes(page, at + (is_backwards ? n - PAGE_WORDS - i : i), PAGE);
        sum = sum * 3 + std::_Hash_bytes(page, PAGE, 0);
    }
    return sum;
}

enum Step {
    APPEND, PARTITION, APPEND_ZEROS, SCATTER, UPDATE, ADD, SET_ZEROS, SPECKLE, READ_FILE, GIVE_UP, STABLE_SORT, QSORT,
    SCAN, SCAN_FIELD, GATHER, FAULT, CROWD, WRITE_FILE, FORK, SYNC, GROW, PROTECT, LOCK, STEPS
};

struct Block {
    Word *words = nullptr, *at, state;
    size_t pages, n, turn = 0;
    bool is_mapping, is_new = false;
    int file = fileno(tmpfile());
    std::mutex mutex;
    std::condition_variable changed;
    std::vector<std::pair<int, Word>> results;

    Word draw(Word below = -1) { return noise(++state) % below; }

    void renew(size_t most_pages) {
        if (words) is_mapping ? (void)munmap(words, pages * PAGE) : free(words);
        is_mapping = draw(2), pages = most_pages - draw(most_pages / 4);
        words = (Word *)(is_mapping ? mmap(0, pages * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)
                                    : calloc(pages, PAGE));
    }

    void choose_part() {
        size_t length = 1 + draw(draw(2) ? 300 : pages / 2);
        at = words + draw(pages - length) * PAGE_WORDS, n = length * PAGE_WORDS;
    }

    Word take(int step) {
        size_t bytes = n * sizeof(Word), few_bytes = std::min(bytes, 256 * PAGE), cursors[BUCKETS];
        Word salt = draw(), *last = at + n - few_bytes / sizeof(Word), sum = 0;
        switch (step) {
        case APPEND: return append(at, n, salt, draw(2) ? -1 : 0xffff), 0;
        case PARTITION:
            for (size_t bucket = 0; bucket < BUCKETS; bucket++) cursors[bucket] = bucket * (n / BUCKETS);
            return partition(at, cursors, n, salt), 0;
        case APPEND_ZEROS: return append(at, n, salt, 0), 0;
        case SCATTER: return scatter(at, n, salt), 0;
        case UPDATE: return update(at, n, salt), 0;
        case ADD: return add_atomically(at, n, salt), 0;
        case SET_ZEROS: return set_bytes(at, 0, bytes), draw(2) ? farside_sync() : 0;
        case SPECKLE:
            for (size_t i = 0; i < n; i += PAGE_WORDS * (1 + draw(40))) set_bytes(at + i + draw(PAGE_WORDS), 1, 1);
            return draw(2) ? farside_sync() : 0;
        case READ_FILE: return pread(file, last, few_bytes, 0);
        case WRITE_FILE: return pwrite(file, last, few_bytes, 0) + pread(file, at, few_bytes, 0);
        case GIVE_UP: return is_mapping ? madvise(at, bytes, MADV_DONTNEED) : 0;
        case STABLE_SORT: return std::stable_sort(at, at + n, [](Word a, Word b) { return a % 8 < b % 8; }), 0;
        case QSORT: return qsort(at, n / 16, 128, [](const void *a, const void *b) { return memcmp(a, b, 128); }), 0;
        case SCAN: return scan(last, few_bytes / sizeof(Word)) + scan(at, n);
        case SCAN_FIELD:
            for (int sweep = 0; sweep < 3; sweep++) sum += scan_field(words, pages * PAGE_WORDS), sched_yield();
            return sum;
        case GATHER: return gather(at, n, salt);
        case FAULT: return fault_in(at, n, true);
        case CROWD: {
            std::thread readers[READERS];
            for (auto &reader : readers) reader = std::thread([&] { __sync_fetch_and_add(&sum, fault_in(at, n)); });
            for (auto &reader : readers) reader.join();
            return sum;
        }
        case FORK: {
            int ends[2];
            assert(pipe(ends) == 0);
            pid_t child = fork();
            if (child == 0) sum = fault_in(at, n, true), _exit(write(ends[1], &sum, sizeof sum) < 0);
            append(last, few_bytes / sizeof(Word), salt, -draw(2));
            assert(read(ends[0], &sum, sizeof sum) == sizeof sum);
            return waitpid(child, 0, 0), close(ends[0]), close(ends[1]), sum;
        }
        case SYNC: return farside_sync();
        case GROW: {
            size_t offset = at - words, old_bytes = pages * PAGE;
            pages += draw(1024);
            words = (Word *)(is_mapping ? mremap(words, old_bytes, pages * PAGE, MREMAP_MAYMOVE) : realloc(words, pages * PAGE));
            return set_bytes((char *)words + old_bytes, 0, pages * PAGE - old_bytes), at = words + offset, 0;
        }
        case PROTECT:
            if (!is_mapping) return 0;
            sum = mprotect(last, few_bytes, PROT_READ), sum += fault_in(at, n);
            return sum + mprotect(last, few_bytes, PROT_READ | PROT_WRITE);
        default: return sum = mlock(last, PAGE), ++*last, sum += farside_sync(), sum + munlock(last, PAGE);
        }
    }

    void run(size_t runner, size_t steps, size_t most_pages) {
        for (size_t own = runner; own < steps; own += RUNNERS) {
            std::unique_lock lock(mutex);
            changed.wait(lock, [&] { return turn == own; });
            bool was_new = is_new;
            if ((is_new = !words || draw(5) == 0)) {
                if (words && !was_new) results.emplace_back(STEPS, fault_in(words, pages * PAGE_WORDS));
                renew(most_pages);
            }
            if (is_new || (!was_new && draw(4) == 0)) choose_part();
            int step = draw(is_new ? APPEND_ZEROS : STEPS);
            results.emplace_back(step, take(step));
            // Lone pages are what the runtime fills without asking the lenders.
            for (size_t i = 0; !is_new && i < 8; i++) results.back().second += fault_in(at + draw(n - PAGE_WORDS + 1), PAGE_WORDS);
            turn++, changed.notify_all();
        }
    }
};

int main(int, char **argv) {
    static Block blocks[BLOCKS];
    std::vector<std::thread> threads;
    for (size_t i = 0; i < BLOCKS; i++) blocks[i].state = noise(atoi(argv[3]) * BLOCKS + i);
    for (size_t i = 0; i < BLOCKS * RUNNERS; i++)
        threads.emplace_back([=] { blocks[i / RUNNERS].run(i % RUNNERS, atoi(argv[2]), atoi(argv[1]) * 256); });
    for (auto &thread : threads) thread.join();
    for (auto &block : blocks)
        for (auto [step, result] : block.results) printf("%td %d %lx\n", &block - blocks, step, result);
}
