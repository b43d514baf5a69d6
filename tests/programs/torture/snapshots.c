// A forked child keeps its snapshot, whatever it and its parent do afterwards.
#include "torture.h"
#include "../nobody.h"
#include "../slow_exit.h"

#include <alloca.h>
#include <dirent.h>
#include <fcntl.h>
#include <grp.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <signal.h>
#include <stddef.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <ucontext.h>

#define BYTES (8 * MIB)
// More than the budget of these cases.
#define LARGE (64 * MIB)

// A child that waits to be told to go on.
typedef struct {
    pid_t id;
    int go;
} Child;

// Like `fork`, but returns in the child only after `finish`.
static Child fork_late(void) {
    int ends[2];
    CHECK(!pipe(ends));
    pid_t id = fork();
    CHECK(id >= 0);
    if (!id) CHECK(!close(ends[1]) && read(ends[0], &(char){0}, 1) == 1);
    close(ends[0]);
    return (Child){id, ends[1]};
}

static void await(pid_t child) {
    int status;
    CHECK(child > 0 && waitpid(child, &status, 0) == child && status == 0);
}

static void finish(Child child) {
    CHECK(write(child.go, "", 1) == 1 && !close(child.go));
    await(child.id);
}

static uint8_t *map(size_t bytes, int protection) {
    uint8_t *memory = mmap(NULL, bytes, protection, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    CHECK(memory != MAP_FAILED);
    return memory;
}

static uint8_t *filled(size_t bytes, uint64_t seed) {
    uint8_t *data = map(bytes, PROT_READ | PROT_WRITE);
    fill(data, bytes, seed);
    return data;
}

static uint8_t *evicted(uint64_t seed) {
    uint8_t *data = filled(BYTES, seed);
    evict_all();
    return data;
}

static size_t peak_bytes(void) {
    char text[4096] = "";
    int status = open("/proc/self/status", O_RDONLY);
    CHECK(read(status, text, sizeof text - 1) > 0 && !close(status));
    return strtoul(strstr(text, "VmHWM:") + 6, NULL, 10) * KIB;
}

// Each table is zeros at the fork, and has pages that were never touched.
CASE(child_sees_no_later_write_to_untouched_pages) {
    uint8_t *guarded = map(PAGE + MIB, PROT_NONE) + PAGE, *locked = calloc(8, MIB);
    CHECK(!mprotect(guarded, MIB, PROT_READ | PROT_WRITE));
    *(volatile uint8_t *)guarded = 0;
    uint8_t *ballast = allocate(LARGE);
    Child child = fork_late();
    if (!child.id) _exit(!is_zero(guarded, MIB) || !is_zero(locked, MIB));
    CHECK(!mlock(locked, PAGE));
    fill(guarded, MIB, 1), fill(locked, MIB, 1);
    CHECK(!munlock(locked, PAGE));
    fill(ballast, LARGE, 1);
    finish(child);
}

CASE(child_keeps_what_its_parent_changes_in_any_way) {
    enum { WAYS = 9, SMALL = 20000 };
    uint8_t *data[WAYS], *block = allocate(BYTES), *small[SMALL];
    fill(block, BYTES, 9);
    for (int i = 0; i < SMALL; i++) fill(small[i] = allocate(500), 500, i);
    for (int way = 0; way < WAYS; way++) data[way] = filled(BYTES, way);
    evict_all();
    Child child = fork_late();
    if (!child.id) {
        for (int way = 0; way < WAYS; way++) CHECK(is_filled(data[way], BYTES, way));
        for (int i = 0; i < SMALL; i++) CHECK(is_filled(small[i], 500, i));
        _exit(!is_filled(block, BYTES, 9));
    }
    fill(data[0], BYTES, 20);
    for (size_t at = 0; at < BYTES; at += 100 * PAGE) data[1][at]++;
    CHECK(!munmap(data[2], BYTES) && !munmap(data[3] + LINE, 2 * LINE));
    CHECK(!madvise(data[4], BYTES, MADV_DONTNEED) && !madvise(data[5] + PAGE, MIB, MADV_DONTNEED));
    uint8_t *moved = mremap(data[6], BYTES, 3 * BYTES, MREMAP_MAYMOVE);
    fill(moved, 3 * BYTES, 21);
    CHECK(!mlock(data[7], PAGE));
    fill(data[7], BYTES, 22);
    CHECK(!munlock(data[7], PAGE) && mmap(data[8], BYTES, PROT_NONE, MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) == data[8]);
    fill(realloc(block, 2 * BYTES), 2 * BYTES, 23);
    for (int i = 0; i < SMALL; i++) free(small[i]);
    for (int i = 0; i < SMALL; i++) fill(allocate(500), 500, 24);
    filled(3 * BYTES, 25);
    CHECK(!farside_sync());
    evict_all();
    finish(child);
    CHECK(is_filled(data[0], BYTES, 20) && is_filled(moved, 3 * BYTES, 21) && is_zero(data[4], BYTES));
}

CASE(children_of_several_generations) {
    enum { CHILDREN = 4 };
    uint8_t *data = filled(LARGE, 0);
    Child children[CHILDREN];
    for (int generation = 0; generation < CHILDREN; generation++) {
        if (!(children[generation] = fork_late()).id) _exit(!is_filled(data, LARGE, generation));
        // One ends early, and its share of the old bytes is used again.
        if (generation == 2) finish(children[1]);
        fill(data, LARGE, generation + 1);
    }
    finish(children[3]), finish(children[0]), finish(children[2]);
}

// The parent has a page of each line in use, and what the child writes must stay while the rest goes.
CASE(child_reads_ten_budgets) {
    size_t bytes = 480 * MIB;
    uint8_t *data = filled(bytes, 1), *own = evicted(2);
    for (size_t at = 77 * PAGE; at < bytes; at += LINE) *(volatile uint8_t *)(data + at) += 0;
    CHECK(!mprotect(data, bytes / 2, PROT_READ));
    size_t inherited_bytes = peak_bytes();
    pid_t child = fork();
    if (!child) {
        fill(own, BYTES, 3);
        CHECK(is_filled(data, bytes, 1) && is_filled(data, LARGE, 1) && is_filled(own, BYTES, 3));
        _exit(peak_bytes() > inherited_bytes + 72 * MIB);
    }
    await(child);
    CHECK(is_filled(own, BYTES, 2));
}

CASE(child_keeps_protections) {
    uint8_t *data = evicted(1);
    int status;
    CHECK(!mprotect(data + LINE, PAGE, PROT_READ) && !mprotect(data + 2 * LINE, PAGE, PROT_NONE));
    evict_all();
    for (int way = 0; way < 2; way++) {
        if (!fork()) {
            setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0});
            CHECK(is_filled(data, 2 * LINE, 1));
            _exit(way ? *(volatile uint8_t *)(data + 2 * LINE) : (*(volatile uint8_t *)(data + LINE) = 0));
        }
        CHECK(wait(&status) > 0 && WIFSIGNALED(status) && WTERMSIG(status) == SIGSEGV);
    }
    pid_t child = fork();
    if (!child) _exit(mprotect(data, BYTES, PROT_READ) || !is_filled(data, BYTES, 1));
    await(child);
}

// The grandchild sees what the child had made of its memory, and not what the child does later.
CASE(grandchild_has_a_snapshot_of_its_own) {
    enum { WAYS = 6 };
    uint8_t *data[WAYS], *large = filled(LARGE, 9);
    for (int way = 0; way < WAYS; way++) data[way] = filled(BYTES, way);
    evict_all();
    Child child = fork_late();
    if (!child.id) {
        for (int way = 0; way < WAYS; way++) CHECK(is_filled(data[way], MIB, way));
        fill(data[0], BYTES, 10);
        CHECK(!madvise(data[1], BYTES, MADV_DONTNEED) && !madvise(data[5], BYTES, MADV_FREE));
        CHECK(mmap(data[2], BYTES, PROT_READ | PROT_WRITE, MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) == data[2]);
        CHECK(mmap(data[5], PAGE, PROT_READ, MAP_FIXED | MAP_PRIVATE, open("/proc/self/exe", O_RDONLY), 0) == data[5]);
        Child grandchild = fork_late();
        if (!grandchild.id) {
            CHECK(is_filled(data[0], BYTES, 10) && is_zero(data[1], BYTES) && is_zero(data[2], BYTES) && data[5][1] == 'E');
            CHECK(is_filled(data[3], BYTES, 3) && is_filled(data[4], BYTES, 4) && is_filled(large, LARGE, 9));
            pid_t last = fork();
            if (!last) _exit(!is_filled(large, LARGE, 9) || !is_zero(data[1], BYTES));
            await(last);
            _exit(0);
        }
        fill(data[3], BYTES, 11);
        CHECK(!madvise(data[4], BYTES, MADV_DONTNEED) && is_zero(data[4], BYTES) && is_filled(large, LARGE, 9));
        finish(grandchild);
        _exit(!is_zero(data[1], BYTES) || !is_zero(data[4], BYTES) || !is_filled(data[3], BYTES, 11));
    }
    fill(large, LARGE, 12);
    for (int way = 0; way < WAYS; way++) fill(data[way], BYTES, 12);
    finish(child);
}

static uint8_t *shared_data;

static void read_and_fork(size_t thread) {
    uint8_t *own = shared_data + LARGE + thread * MIB;
    for (int round = 0; round < 3; round++) {
        fill(own, MIB, round);
        pid_t child = fork();
        if (!child) _exit(!is_filled(own, MIB, round) || !is_filled(shared_data, BYTES, 1));
        CHECK(!madvise(own, MIB, MADV_DONTNEED) && is_filled(shared_data, LARGE, 1) && is_zero(own, MIB));
        await(child);
    }
}

CASE(child_with_threads) {
    shared_data = filled(LARGE + thread_count * MIB, 1);
    pid_t child = fork();
    if (!child) in_parallel(read_and_fork), _exit(0);
    fill(shared_data, LARGE, 2);
    await(child);
}

// Each thread changes its own table at random, and has children check that table long after their forks.
static void change_and_fork(size_t thread) {
    enum { PAGES = 4096, CHILDREN = 2 };
    uint64_t state = thread, *table = (uint64_t *)map(PAGES * PAGE, PROT_READ | PROT_WRITE), model[PAGES] = {0};
    Child children[CHILDREN] = {0};
    for (int round = 0; round < 12; round++) {
        for (int step = 0; step < 40; step++) {
            size_t count = 1 + next_random(&state) % (step % 8 ? 4 : 1100), first = next_random(&state) % (PAGES - count);
            uint64_t value = next_random(&state) % 5 ? next_random(&state) : 0;
            if (!value) CHECK(!madvise(table + first * (PAGE / 8), count * PAGE, MADV_DONTNEED));
            for (size_t page = first; page < first + count; page++)
                if ((model[page] = value)) table[page * (PAGE / 8) + page % 512] = value;
        }
        Child *child = &children[round % CHILDREN];
        if (child->id) finish(*child);
        if ((*child = fork_late()).id) continue;
        for (size_t page = 0; page < PAGES; page++) CHECK(table[page * (PAGE / 8) + page % 512] == model[page]);
        _exit(0);
    }
    for (int i = 0; i < CHILDREN; i++) finish(children[i]);
}

CASE(late_children_of_busy_threads) { in_parallel(change_and_fork); }

// The lenders have room for the table twice, but not for each generation.
CASE(old_bytes_go_with_their_children) {
    uint8_t *data = filled(LARGE, 0);
    for (int generation = 0; generation < 8; generation++) {
        Child child = fork_late();
        if (!child.id) _exit(!is_filled(data, BYTES, generation));
        if (generation % 2) CHECK(!munmap(data, LARGE) && (data = map(LARGE, PROT_READ | PROT_WRITE)));
        fill(data, LARGE, generation + 1);
        finish(child);
    }
}

// The lenders have room for only one table, and the child still has the last when the parent asks for the next.
CASE(allocation_waits_for_a_brief_child) {
    uint8_t *data = filled(2 * LARGE, 1);
    pid_t child = fork();
    if (!child) usleep(300000), _exit(!is_filled(data, MIB, 1));
    CHECK(!munmap(data, 2 * LARGE));
    map(2 * LARGE, PROT_READ | PROT_WRITE);
    await(child);
}

// They have no room for four more tables. Like most programs, this one does not expect its children to die.
static void overwrite_beside_children(int first_syncs) {
    uint8_t *data = filled(2 * LARGE, 0);
    int go[2], ready[2];
    CHECK(!pipe(go) && !pipe(ready));
    for (int generation = 0; generation < 4; generation++) {
        if (!fork()) {
            CHECK((generation || !first_syncs || !farside_sync()) && write(ready[1], "", 1) == 1);
            _exit(close(go[1]) || read(go[0], &(char){0}, 1) || !is_filled(data, 2 * LARGE, generation));
        }
        CHECK(read(ready[0], &(char){0}, 1) == 1);
        fill(data, 2 * LARGE, generation + 1);
    }
    close(go[1]);
    for (int status; wait(&status) > 0;) CHECK(status == 0);
}

// They have room for the parent's table and the worker's, but not for the old bytes too. It still reads the block that it has left alone.
CASE(worker_needs_no_old_bytes_of_what_it_has_overwritten) {
    uint8_t *data = filled(2 * LARGE, 0), *last = filled(8 * MIB, 1);
    int go[2], ready[2];
    CHECK(!pipe(go) && !pipe(ready));
    pid_t worker = fork();
    if (!worker) {
        CHECK(!farside_sync());
        fill(data, 2 * LARGE, 2);
        CHECK(!farside_sync() && write(ready[1], "", 1) == 1 && !close(go[1]) && !read(go[0], &(char){0}, 1));
        pid_t child = fork();
        if (child) await(child);
        _exit(!is_filled(data, 2 * LARGE, 2) || !is_filled(last, 8 * MIB, 1));
    }
    CHECK(!close(ready[1]) && read(ready[0], &(char){0}, 1) == 1);
    fill(last, 8 * MIB, 3);
    fill(data, 2 * LARGE, 4);
    CHECK(!farside_sync() && !close(go[1]));
    await(worker);
    CHECK(is_filled(data, 2 * LARGE, 4));
}

// A worker's child shares its snapshot, and still reads what the worker and the parent have both overwritten.
CASE(workers_child_keeps_what_the_worker_has_overwritten) {
    uint8_t *data = filled(LARGE, 0);
    int go[2], ready[2];
    CHECK(!pipe(go) && !pipe(ready));
    pid_t worker = fork();
    if (!worker) {
        pid_t child = fork();
        if (!child) _exit(close(go[1]) || read(go[0], &(char){0}, 1) || !is_filled(data, LARGE, 0));
        CHECK(!farside_sync());
        fill(data, LARGE, 1);
        CHECK(!farside_sync() && !usleep(500000) && write(ready[1], "", 1) == 1 && !close(go[1]));
        await(child);
        _exit(!is_filled(data, LARGE, 1));
    }
    CHECK(!close(ready[1]) && read(ready[0], &(char){0}, 1) == 1);
    fill(data, LARGE, 2);
    CHECK(!farside_sync() && !close(go[1]));
    await(worker);
}

CASE(no_room_for_old_bytes) { overwrite_beside_children(0); }

// The cluster holds the table once, and little more. The child has synced, so its snapshot has to stay there.
CASE(no_room_for_synced_bytes) {
    enum { PART = 16 * MIB, PARTS = 8 };
    uint8_t *data = map(PARTS * PART, PROT_READ | PROT_WRITE);
    for (int part = 0; part < PARTS; part++) fill(data + part * PART, PART, part);
    int go[2], ready[2];
    CHECK(!farside_sync() && !pipe(go) && !pipe(ready));
    pid_t child = fork();
    if (!child) {
        CHECK(!farside_sync() && write(ready[1], "", 1) == 1 && !close(go[1]) && !read(go[0], &(char){0}, 1));
        for (int part = 0; part < PARTS; part++) CHECK(is_filled(data + part * PART, PART, part));
        _exit(0);
    }
    CHECK(!close(ready[1]) && read(ready[0], &(char){0}, 1) == 1);
    // Its parent takes all the room that is left.
    while (mmap(NULL, 4 * MIB, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED) {}

    // It overwrites, discards, punches and frees what the child has yet to read.
    for (int part = 0; part < 5; part++) fill(data + part * PART, PART, 100 + part);
    CHECK(!madvise(data + 5 * PART, PART, MADV_DONTNEED) && !data[5 * PART + MIB]);
    fill(data + 5 * PART, PART, 105);
    CHECK(!madvise(data + 6 * PART + PAGE, PAGE, MADV_DONTNEED) && !data[6 * PART + PAGE]);
    CHECK(!munmap(data + 7 * PART + PART / 2, PART / 4));
    CHECK(farside_sync() == -1 && errno == ENOMEM);

    CHECK(!close(go[1]));
    await(child);
    CHECK(!farside_sync());
    for (int part = 0; part < 6; part++) CHECK(is_filled(data + part * PART, PART, 100 + part));
}

// It touches no far memory.
static size_t resident_bytes(void) {
    char text[128] = "";
    int file = open("/proc/self/statm", O_RDONLY);
    CHECK(read(file, text, sizeof text - 1) > 0 && !close(file));
    return (size_t)atol(strchr(text, ' ')) * PAGE;
}

// The changes that had to stay local go once the child has, although the parent only waits.
CASE(room_returns_to_an_idle_parent) {
    enum { TABLE = 128 * MIB, BUDGET = 48 * MIB };
    uint8_t *data = map(TABLE, PROT_READ | PROT_WRITE);
    fill(data, TABLE, 1);
    int go[2], ready[2];
    CHECK(!farside_sync() && !pipe(go) && !pipe(ready));
    pid_t child = fork();
    if (!child) _exit(farside_sync() || close(go[1]) || close(ready[1]) || read(go[0], &(char){0}, 1));
    CHECK(!close(ready[1]) && !read(ready[0], &(char){0}, 1));
    while (mmap(NULL, 4 * MIB, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED) {}
    fill(data, TABLE, 2);
    CHECK(resident_bytes() > BUDGET);

    CHECK(!close(go[1]));
    await(child);
    while (resident_bytes() > BUDGET) usleep(10000);
    CHECK(is_filled(data, TABLE, 2));
}

CASE(no_room_beside_one_synced_child_of_four) { overwrite_beside_children(1); }

// A bare MREMAP_DONTUNMAP moves an evicted page and leaves zeros, in the children of both kinds of fork. The last three block every signal.
CASE(children_move_a_page_by_a_bare_call) {
    uint8_t *data = evicted(1), expected[PAGE], zeros[PAGE] = {0};
    fill(expected, PAGE, 1);
    pid_t workers[9];
    for (int worker = 0; worker < 9; worker++)
        if (!(workers[worker] = worker < 3 ? fork() : _Fork())) {
            if (worker >= 6) bare_syscall(SYS_rt_sigprocmask, SIG_SETMASK, (long)&(long){-1}, 0, 8);
            long moved = bare_syscall(SYS_mremap, (long)data, PAGE, PAGE, MREMAP_MAYMOVE | MREMAP_DONTUNMAP);
            CHECK(moved > 0 && !memcmp((void *)moved, expected, PAGE) && !memcmp(data, zeros, PAGE));
            _exit(0);
        }
    for (int worker = 0; worker < 9; worker++) await(workers[worker]);
    CHECK(!memcmp(data, expected, PAGE));
}

// Several fail at once, and the job must not go on without them.
CASE(workers_that_cannot_be_served) {
    evicted(1);
    for (int worker = 0; worker < 3; worker++)
        if (!fork()) bare_syscall(SYS_close_range, 3, ~0u, 0, 0), fork(), sleep(600), _exit(0);
    while (wait(NULL) > 0) {}
}

CASE(worker_that_cannot_fork) {
    evicted(1);
    if (!fork()) bare_syscall(SYS_close_range, 3, ~0u, 0, 0), fork(), _exit(0);
    wait(NULL);
}

static int count_entries(const char *folder) {
    int count = -2;
    for (DIR *entries = opendir(folder); readdir(entries);) count++;
    return count;
}

CASE(child_has_no_thread_or_file_of_ours) {
    uint8_t *data = evicted(1);
    pid_t child = fork();
    if (!child) {
        CHECK(getuid() || (!setgroups(0, NULL) && !setgid(NOBODY) && !become_nobody_who_may_fork() && !prctl(PR_SET_DUMPABLE, 1)));
        for (int generation = 0; generation < 2; generation++) {
            CHECK(count_entries("/proc/self/task") == 1 && is_filled(data, BYTES, 1));
            DIR *files = opendir("/proc/self/fd");
            for (struct dirent *file; (file = readdir(files));) {
                char target[256] = "";
                readlinkat(dirfd(files), file->d_name, target, sizeof target - 1);
                CHECK(!strstr(target, "userfaultfd") && !strstr(target, "memfd") && !strstr(target, "/mem"));
            }
            if (generation || !(child = fork())) continue;
            await(child);
        }
        _exit(0);
    }
    await(child);
}

CASE(child_that_ends_only_its_thread) {
    uint8_t *data = evicted(1);
    pid_t child = fork();
    if (!child) bare_syscall(SYS_exit, !is_filled(data, BYTES, 1), 0, 0, 0);
    await(child);
}

// Of each writable mapping but the far ones, the pages that hold anything.
CASE(child_prints_its_local_memory) {
    uintptr_t far = (uintptr_t)evicted(1) >> 44;
    pid_t child = fork();
    if (child) return await(child);
    FILE *maps = fopen("/proc/self/maps", "r");
    int pagemap = open("/proc/self/pagemap", O_RDONLY);
    char access[5];
    for (uintptr_t start, end; fscanf(maps, "%lx-%lx %4s%*[^\n]", &start, &end, access) == 3;)
        for (uint64_t entry; access[1] == 'w' && start >> 44 != far && start < end; start += PAGE)
            if (pread(pagemap, &entry, 8, start / PAGE * 8) == 8 && entry >> 62) CHECK(write(1, (void *)start, PAGE) == PAGE);
    _exit(0);
}

CASE(child_closes_all_by_a_bare_call) {
    uint8_t *data = evicted(1);
    Child child = fork_late();
    if (!child.id) bare_syscall(SYS_close_range, 3, ~0u, 0, 0), usleep(100000), _exit(!is_filled(data, BYTES, 1));
    fill(data, BYTES, 2);
    evict_all();
    finish(child);
}

CASE(child_under_a_limit_on_file_sizes) {
    uint8_t *data = evicted(1);
    CHECK(!setrlimit(RLIMIT_FSIZE, &(struct rlimit){MIB, MIB}));
    pid_t child = fork();
    if (!child) _exit(!is_filled(data, BYTES, 1));
    await(child);
}

static int fork_barely(void *data) {
    long calls[][3] = {{SYS_fork}, {SYS_clone, SIGCHLD}, {SYS_clone3, (long)(uint64_t[8]){[4] = SIGCHLD}, 64}};
    for (int i = 0; i < 3; i++) {
        long grandchild = bare_syscall(calls[i][0], calls[i][1], calls[i][2], 0, 0);
        if (!grandchild) _exit(!is_filled(data, BYTES, 1));
        if (grandchild != -ENOSYS) await(grandchild);
    }
    return 0;
}

// It may be refused, but it must not make a process that has no heap. Nor must another process in the child's memory.
CASE(bare_fork_in_a_child) {
    static char stack[64 * KIB] __attribute__((aligned(16)));
    uint8_t *data = evicted(1);
    pid_t child = fork();
    if (child) return await(child);
    fork_barely(data);
    if (!syscall(SYS_kcmp, getpid(), getpid(), 1, 0, 0)) await(clone(fork_barely, stack + sizeof stack, CLONE_VM | SIGCHLD, data));
    _exit(0);
}

static size_t depth_bytes;

static void fork_at_depth(void) {
    *(volatile char *)alloca(depth_bytes) = 0;
    pid_t child = fork();
    if (!child) _exit(!is_filled(shared_data, PAGE, 1));
    await(child);
}

// The pages below the stack pointer are on the lenders.
static void fork_from_fibers(uint8_t *stacks, int evicts) {
    static ucontext_t scheduler, fiber;
    for (depth_bytes = 16; depth_bytes < PAGE; depth_bytes += 512) {
        if (evicts) evict_all();
        getcontext(&fiber);
        fiber.uc_stack = (stack_t){.ss_sp = stacks + depth_bytes / 512 * MIB, .ss_size = 256 * KIB};
        fiber.uc_link = &scheduler;
        makecontext(&fiber, fork_at_depth, 0);
        swapcontext(&scheduler, &fiber);
    }
}

CASE(fork_on_a_far_stack) {
    shared_data = evicted(1);
    // A heap that fits would come back in whole lines.
    allocate(LARGE);
    uint8_t *childs_stacks = evicted(2);
    fork_from_fibers(evicted(3), 1);
    pid_t child = fork();
    if (!child) fork_from_fibers(childs_stacks, 0), _exit(0);
    await(child);
}

// The job does not wait for its worker, which answers for it.
CASE(worker_outlasts_main) {
    uint8_t *data = filled(LARGE, 1);
    if (fork()) exit(0);
    for (int round = 0; round < 4; round++) CHECK(is_filled(data, LARGE, 1));
}

CASE(child_outlives_an_exit) {
    uint8_t *untouched = map(BYTES, PROT_READ), *changed = filled(LARGE, 2), *data = filled(LARGE, 1);
    for (size_t at = 0; at < LARGE; at += 3 * LINE) *(volatile uint8_t *)(changed + at) += 0;
    pid_t job = getpid();
    if (fork()) fill(changed, LARGE / 2, 3), exit(0);
    CHECK(is_filled(data, MIB, 1) && !madvise(data, PAGE, MADV_DONTNEED));
    while (getppid() == job) usleep(100000);
    CHECK(is_zero(data, PAGE) && is_zero(untouched, BYTES) && is_filled(changed, LARGE, 2));
    CHECK(!madvise(data, MIB, MADV_DONTNEED) && is_zero(data, MIB));
    pid_t grandchild = fork();
    if (!grandchild) _exit(!is_filled(changed, LARGE, 2));
    await(grandchild);
}

CASE(child_outlives_an_exit_without_proc) {
    CHECK(getuid() || (!chroot("/usr/share") && !chdir("/")));
    child_outlives_an_exit();
}

// The C library's `daemon` ends the job by a way of its own.
CASE(child_of_daemon) {
    uint8_t *data = evicted(1);
    pid_t job = getpid();
    int output = dup(1);
    CHECK(!close(0) && !daemon(0, 0) && getsid(0) == getpid() && !strcmp(getcwd(NULL, 0), "/"));
    CHECK(read(0, &(char){0}, 1) == 0 && write(1, "lost", 4) == 4 && dup2(output, 1) == 1);
    while (getppid() == job) usleep(100000);
    CHECK(is_filled(data, BYTES, 1));
}

static void leave_a_child(void) {
    uint8_t *data = evicted(1);
    pid_t job = getpid();
    if (fork()) return;
    while (getppid() == job) usleep(100000);
    CHECK(is_filled(data, BYTES, 1));
    puts("ok"), exit(0);
}

CASE(child_outlives_a_raw_exit) { leave_a_child(), syscall(SYS_exit_group, 0); }
CASE(child_outlives_a_bare_exit) { leave_a_child(), bare_syscall(SYS_exit_group, 0, 0, 0, 0); }
CASE(child_outlives_a_bare_exit_of_the_last_thread) { leave_a_child(), bare_syscall(SYS_exit, 0, 0, 0, 0); }
CASE(child_outlives_a_quick_exit) { leave_a_child(), quick_exit(0); }
CASE(child_outlives_the_last_thread) { leave_a_child(), pthread_exit(NULL); }

static void (*end_job)(int);
static volatile int is_ending;

static void exit_by_syscall(int status) { syscall(SYS_exit_group, status); }

static void *watch(void *unused) { return is_ending = 1, end_job(3), unused; }

static void *commit_late(void *is_busy) {
    while (!is_ending) usleep(1000);
    if (!is_busy) sleep(2);
    else for (time_t start = time(NULL); time(NULL) < start + 3;) fill(shared_data, LARGE, 2);
    dprintf(1, "committed\n");
    exit(0);
}

// One thread ends the job with status 3. The others would go on seconds later, as the exit is slow.
static void end_by_a_watchdog(void (*end)(int)) {
    shared_data = filled(LARGE, 1), end_job = end;
    if (!fork_and_slow_the_exit()) {
        CHECK(is_filled(shared_data, LARGE, 1));
        _exit(0);
    }
    CHECK(!pthread_create(&(pthread_t){0}, NULL, commit_late, "") && !pthread_create(&(pthread_t){0}, NULL, commit_late, NULL));
    CHECK(!pthread_create(&(pthread_t){0}, NULL, watch, NULL));
    commit_late(NULL);
}

CASE(watchdog_exits) { end_by_a_watchdog(exit); }
CASE(watchdog_exits_at_once) { end_by_a_watchdog(_exit); }
CASE(watchdog_exits_quickly) { end_by_a_watchdog(quick_exit); }
CASE(watchdog_exits_by_syscall) { end_by_a_watchdog(exit_by_syscall); }

static void *sleep_for_ever(void *unused) { return pause(), unused; }

// One child waits for the end of a pipe, and the other and its own child are to die with their parents.
CASE(children_wait_for_the_job) {
    uint8_t *data = evicted(1);
    int ends[2], ready[2];
    CHECK(!pipe(ready) && !pthread_create(&(pthread_t){0}, NULL, sleep_for_ever, NULL));
    if (!fork()) fork(), prctl(PR_SET_PDEATHSIG, SIGTERM), _exit(write(ready[1], "", 1) + pause());
    CHECK(read(ready[0], &(char){0}, 1) == 1 && read(ready[0], &(char){0}, 1) == 1 && !pipe(ends));
    if (fork()) exit(0);
    CHECK(!close(ends[1]) && !read(ends[0], &(char){0}, 1) && is_filled(data, BYTES, 1));
}

// The job's standard output leads to this child, which has its last line to write when that ends.
CASE(logger_waits_for_the_jobs_output) {
    uint8_t *data = evicted(1);
    int ends[2];
    CHECK(!pipe(ends));
    if (fork()) exit(dup2(ends[1], 1) != 1 || dup2(ends[1], 2) != 2);
    CHECK(!close(ends[1]) && !read(ends[0], &(char){0}, 1) && is_filled(data, BYTES, 1));
}

// They all live at once, and then read far memory.
static void fork_many(uint8_t *data, int count) {
    int go[2], status;
    CHECK(!pipe(go));
    for (int index = 0; index < count; index++) {
        pid_t child = fork();
        if (!child) _exit(close(go[1]) || read(go[0], &(char){0}, 1) || !is_filled(data, 4 * PAGE, 1));
        CHECK(child > 0);
    }
    close(go[0]), close(go[1]);
    while (count--) CHECK(wait(&status) > 0 && status == 0);
}

// Run it under a low limit on open files.
CASE(more_children_than_descriptors) {
    uint8_t *data = evicted(1);
    fork_many(data, 600);
    pid_t child = fork();
    if (!child) fork_many(data, 200), _exit(0);
    await(child);
}

// Likewise. The job can start no thread.
CASE(more_children_than_descriptors_without_threads) {
    struct sock_filter filter[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_clone3, 3, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_clone, 0, 3),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, args)),
        BPF_JUMP(BPF_JMP | BPF_JSET, CLONE_THREAD, 0, 1),
        BPF_STMT(BPF_RET, SECCOMP_RET_ERRNO | EAGAIN),
        BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
    };
    uint8_t *data = evicted(1);
    CHECK(!prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0));
    CHECK(!syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC, &(struct sock_fprog){7, filter}));
    fork_many(data, 600);
}

// The test first takes descriptors from the gatekeeper.
CASE(children_when_the_input_ends) {
    uint8_t *data = evicted(1);
    dprintf(2, "ready\n"), getchar();
    fork_many(data, 20);
}

static void fork_without_descriptors(uint8_t *data, int generations) {
    struct rlimit before, after;
    while (dup(0) >= 0) {}
    CHECK(errno == EMFILE && !getrlimit(RLIMIT_NOFILE, &before));
    for (int round = 0; round < 3; round++) {
        pid_t child = fork();
        CHECK(!getrlimit(RLIMIT_NOFILE, &after) && !memcmp(&before, &after, sizeof after));
        if (!child && generations) fork_without_descriptors(data, generations - 1);
        if (!child) _exit(!is_filled(data, MIB, 1));
        await(child);
        while (dup(0) >= 0) {}
    }
}

// Likewise.
CASE(fork_with_no_descriptor_to_spare) {
    uint8_t *data = evicted(1);
    struct rlimit limits;
    CHECK(!getrlimit(RLIMIT_NOFILE, &limits));
    fork_without_descriptors(data, 2);
    CHECK(!setrlimit(RLIMIT_NOFILE, &(struct rlimit){300, limits.rlim_max}));
    fork_without_descriptors(data, 2);
    closefrom(3);
    CHECK(!setrlimit(RLIMIT_NOFILE, &(struct rlimit){240, 240}));
    fork_without_descriptors(data, 2);
    closefrom(3);
    fork_many(data, 100);
}

// The test kills the gatekeeper.
CASE(child_reads_for_ever) {
    uint8_t *data = filled(2 * LARGE, 1);
    if (fork()) pause();
    for (dprintf(1, "ready\n");;) CHECK(is_filled(data, 2 * LARGE, 1));
}

// The child is nearly always in the middle of a fault.
CASE(child_reads_while_its_job_is_killed) {
    uint8_t *data = filled(2 * LARGE, 1);
    pid_t job = getpid();
    if (fork()) usleep(200000), raise(SIGKILL);
    for (uint64_t state = 0; getppid() == job;) *(volatile uint8_t *)(data + next_random(&state) % (2 * LARGE));
    CHECK(is_filled(data, 2 * LARGE, 1));
}

static void kill_at(int number) {
    struct sock_filter filter[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ, number, 0, 1),
        BPF_STMT(BPF_RET, SECCOMP_RET_KILL_PROCESS),
        BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
    };
    CHECK(!prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0));
    CHECK(!syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC, &(struct sock_fprog){4, filter}) || errno == EPERM);
}

// The program makes none of these calls. A filter may be refused.
CASE(fork_under_filters_that_kill) {
    int numbers[] = {SYS_memfd_create, SYS_ftruncate, SYS_fallocate, SYS_pwrite64, SYS_getrusage, SYS_waitid, SYS_lseek,
                     SYS_open,         SYS_statx,     SYS_prlimit64, SYS_recvfrom, SYS_sendto};
    uint8_t *data = evicted(1);
    for (size_t i = 0; i < sizeof numbers / sizeof *numbers; i++) kill_at(numbers[i]);
    if (!access("/dev/userfaultfd", R_OK | W_OK)) kill_at(SYS_userfaultfd);
    pid_t child = fork();
    if (!child) _exit(!is_filled(data, BYTES, 1));
    await(child);
}

CASE(fork_under_a_filter_against_its_needs) {
    evicted(1), kill_at(SYS_socketpair);
    if (!fork()) _exit(0);
    wait(NULL);
}

// The workers need far memory once the job has been killed.
CASE(family_outlives_a_kill) {
    uint8_t *data = evicted(1);
    pid_t job = getpid();
    int go[2], ready[2];
    CHECK(!pipe(go) && !pipe(ready));
    if (fork()) pause();
    for (int worker = 0; worker < 3; worker++) {
        if (!fork()) _exit(close(go[1]) || write(ready[1], "", 1) != 1 || read(go[0], &(char){0}, 1) || !is_filled(data, BYTES, 1));
        CHECK(read(ready[0], &(char){0}, 1) == 1);
    }
    for (kill(job, SIGKILL); getppid() == job;) usleep(1000);
    close(go[1]);
    for (int status; wait(&status) > 0;) CHECK(status == 0);
}

// Each may be refused, but must not bring back the bytes that it has discarded.
CASE(child_empties_pages_by_bare_advice) {
    enum { GUARD_INSTALL = 102, GUARD_REMOVE };
    uint8_t *data = evicted(1);
    pid_t child = fork();
    if (child) return await(child);
    if (bare_syscall(SYS_madvise, (long)data, MIB, GUARD_INSTALL, 0)) _exit(!is_filled(data, MIB, 1));
    _exit(bare_syscall(SYS_madvise, (long)data, MIB, GUARD_REMOVE, 0) || !is_zero(data, MIB));
}

CASE(child_resizes_its_mappings) {
    uint8_t *data = filled(LARGE, 1), *other = filled(BYTES, 2), *block = allocate(BYTES);
    fill(block, BYTES, 3), evict_all(), fill(data, BYTES, 1);
    for (int generation = 0; generation < 2; generation++) {
        pid_t child = fork();
        if (child) {
            await(child);
            if (generation) _exit(0);
            return CHECK(is_filled(data, LARGE, 1) && is_filled(other, BYTES, 2));
        }
        size_t bytes = LARGE << generation;
        CHECK((data = mremap(data, bytes, 2 * bytes, MREMAP_MAYMOVE)) != MAP_FAILED);
        CHECK(is_filled(data, LARGE, 1) && is_zero(data + LARGE, 2 * bytes - LARGE));
        CHECK(mremap(other, BYTES, MIB, 0) == other && mremap(other, MIB, BYTES, 0) == other);
        CHECK(is_zero(other + MIB, BYTES - MIB) && is_filled(block = realloc(block, bytes), BYTES, 3));
        // This may be refused, but must neither hang nor show other bytes.
        CHECK(!munmap(other + MIB, BYTES - MIB));
        if (bare_syscall(SYS_mremap, (long)other, MIB, BYTES, 0) == -ENOMEM) CHECK(mremap(other, MIB, BYTES, 0) == other);
        CHECK(is_zero(other + MIB, BYTES - MIB));
    }
    _exit(!is_filled(other, MIB, 2) || madvise(data, MIB, MADV_DONTNEED) || !is_zero(data, MIB));
}

CASE(child_resizes_a_mapping_with_no_descriptor_to_spare) {
    uint8_t *data = evicted(1);
    pid_t child = fork();
    if (child) return await(child);
    CHECK(!setrlimit(RLIMIT_NOFILE, &(struct rlimit){64, 64}));
    for (size_t bytes = BYTES; bytes <= 2 * BYTES; bytes *= 2) {
        while (dup(0) >= 0) {}
        CHECK((data = mremap(data, bytes, 2 * bytes, MREMAP_MAYMOVE)) != MAP_FAILED && is_filled(data, BYTES, 1));
    }
    _exit(0);
}

CASE(child_outlives_a_kill) {
    uint8_t *data = evicted(1);
    pid_t job = getpid();
    if (fork()) pause();
    for (kill(job, SIGKILL); getppid() == job;) usleep(1000);
    dprintf(1, "outlived\n");
    CHECK(is_filled(data, BYTES, 1));
}
