// Every system call that changes a mapping, on memory that is mostly not local. Usage: calls CASE ROUTE
//
// Each case prints what it sees, and the test compares that with the stock build. ROUTE says how the calls are made:
// by the C library's `wrapper`, by its `syscall`, or by an `inline` instruction. Only `refused_calls`
// differs from the stock build: it checks the errors of calls that a job cannot grant, and that its data is intact.
// With GENERATIONS in its environment, a case goes on in a forked descendant once it has filled its first mapping.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/io_uring.h>
#include <linux/userfaultfd.h>
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <ucontext.h>
#include <unistd.h>

#if __has_include(<farside.h>)
#include <farside.h>
#else
static int farside_sync(void) { return 0; }
#endif

#define PAGE 4096L
#define MIB (1L << 20)
#define BIG (64 * MIB)
#define RW (PROT_READ | PROT_WRITE)
#define ANONYMOUS (MAP_PRIVATE | MAP_ANONYMOUS)
#define CHECK(holds) ((holds) ? (void)0 : (printf("line %d: %s (%m)\n", __LINE__, #holds), exit(1)))
#define SHOW(value) printf("%s: %ld\n", #value, (long)(value))
enum { GUARD_INSTALL = 102, GUARD_REMOVE = 103, SYS_MSEAL = 462 };

static char route;
static char **arguments;

// Returns the result, or the negated errno.
static long call6(long number, long a, long b, long c, long d, long e, long f) {
    long result;
    if (route == 'i') {
        register long r10 __asm__("r10") = d, r8 __asm__("r8") = e, r9 __asm__("r9") = f;
        __asm__ volatile("syscall" : "=a"(result) : "a"(number), "D"(a), "S"(b), "d"(c), "r"(r10), "r"(r8), "r"(r9)
                         : "rcx", "r11", "memory");
        return result;
    }
    switch (route == 'w' ? number : -1) {
    case SYS_mmap: result = (long)mmap((void *)a, b, c, d, e, f); break;
    case SYS_munmap: result = munmap((void *)a, b); break;
    case SYS_mremap: result = (long)mremap((void *)a, b, c, d, e); break;
    case SYS_mprotect: result = mprotect((void *)a, b, c); break;
    case SYS_pkey_mprotect: result = pkey_mprotect((void *)a, b, c, d); break;
    case SYS_madvise: result = madvise((void *)a, b, c); break;
    case SYS_mlock: result = mlock((void *)a, b); break;
    case SYS_munlock: result = munlock((void *)a, b); break;
    case SYS_mlockall: result = mlockall(a); break;
    case SYS_shmat: result = (long)shmat(a, (void *)b, c); break;
    case SYS_ioctl: result = ioctl(a, b, c); break;
    default: result = syscall(number, a, b, c, d, e, f);
    }
    return result == -1 ? -errno : result;
}
#define CALL6(n, a, b, c, d, e, f, ...) call6(n, (long)(a), (long)(b), (long)(c), (long)(d), (long)(e), (long)(f))
#define CALL(name, ...) CALL6(SYS_##name, __VA_ARGS__, 0, 0, 0, 0, 0, 0)

static char *map(long bytes, int protection) {
    char *start = (char *)CALL(mmap, 0, bytes, protection, ANONYMOUS, -1);
    CHECK((long)start > 0);
    return start;
}

static char *fill(char *start, long bytes) {
    for (long at = 0; at < bytes; at += 512) *(volatile long *)(start + at) = at + 1;
    return start;
}

static uint64_t sum(const char *start, long bytes) {
    uint64_t total = 0;
    for (long at = 0; at < bytes; at += 512) total = total * 31 + *(volatile long *)(start + at);
    return total;
}

static void evict(void);

static char *filled(long bytes) {
    static int has_forked;
    char *start = fill(map(bytes, RW), bytes);
    if (!getenv("GENERATIONS") || has_forked++) return start;
    // Some of its lines are inherited, and the others are not.
    evict(), fill(start, bytes / 8), fflush(stdout);
    for (int generation = atoi(getenv("GENERATIONS")), status; generation > 0; generation--)
        if (fork()) _exit(wait(&status) < 0 || status);
    return start;
}

// Pushes everything else out of local memory.
static void evict(void) {
    CHECK(farside_sync() == 0);
    CHECK(munmap(filled(BIG), BIG) == 0);
}

static sigjmp_buf escape;
static void *volatile fault_address;

static void leave(int signal, siginfo_t *info, void *context) {
    fault_address = info->si_addr;
    siglongjmp(escape, 1);
}

static void handle(void (*handler)(int, siginfo_t *, void *)) {
    sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = handler, .sa_flags = SA_SIGINFO | SA_ONSTACK}, 0);
}

// What can be done at an address: PROT_READ, PROT_WRITE or both.
static int access_at(volatile char *address) {
    volatile int allowed = 0;
    handle(leave);
    if (sigsetjmp(escape, 1)) {
        CHECK(fault_address == address);
        return allowed;
    }
    char value = *address;
    allowed = PROT_READ;
    *address = value;
    return RW;
}

static void protection_outlasts_eviction(void) {
    char *start = filled(BIG);
    SHOW(CALL(mprotect, start + PAGE, 30 * MIB, PROT_READ));
    SHOW(CALL(mprotect, start + 31 * MIB, 31 * MIB, PROT_NONE));
    SHOW(CALL(mprotect, start + 63 * MIB, PAGE, PROT_WRITE));
    for (int round = 0; round < 2; round++, evict())
        for (long at = 7; at < BIG; at += MIB) putchar('0' + access_at(start + at));
    SHOW(CALL(mprotect, start + 40 * MIB, 0, RW) + CALL(madvise, start + 40 * MIB, 0, MADV_DONTNEED));
    int pipes[2];
    CHECK(pipe(pipes) == 0);
    SHOW(CALL(write, pipes[1], start + 40 * MIB, 8));
    SHOW(sum(start, 31 * MIB));
    SHOW(CALL(mprotect, start, BIG, RW));
    SHOW(sum(start, BIG));
    SHOW(CALL(mprotect, start + 1, PAGE, RW));
    SHOW(CALL(mprotect, start, PAGE, 0x40));
    SHOW(CALL(munmap, start + 8 * MIB, 8 * MIB));
    SHOW(CALL(mprotect, start + 9 * MIB, PAGE, RW));
}

static _Atomic long faults;

static void unprotect(int signal, siginfo_t *info, void *context) {
    CHECK(CALL(mprotect, (long)info->si_addr & -PAGE, PAGE, RW) == 0);
    faults++;
}

static char *shared;

static void *write_own_pages(void *thread) {
    for (long at = (long)thread * 16 * PAGE; at < BIG; at += 4 * 16 * PAGE) ++*(volatile long *)(shared + at);
    return 0;
}

// As a garbage collector's: the handler notes the page, opens it, and lets the store run again.
static void write_barrier(void) {
    shared = filled(BIG);
    handle(unprotect);
    for (int round = 0; round < 2; round++) {
        SHOW(CALL(mprotect, shared, BIG, round ? PROT_NONE : PROT_READ));
        pthread_t threads[4];
        for (long i = 0; i < 4; i++) pthread_create(&threads[i], 0, write_own_pages, (void *)i);
        for (long i = 0; i < 4; i++) pthread_join(threads[i], 0);
        SHOW(faults);
        evict();
    }
    SHOW(CALL(mprotect, shared, BIG, PROT_READ));
    SHOW(sum(shared, BIG));
}

static void reserve_then_commit(void) {
    long reserved = 256L << 30;
    char *start = map(reserved, PROT_NONE);
    SHOW(access_at(start + 5 * MIB));
    SHOW(CALL(mprotect, start, BIG + PAGE, RW));
    SHOW(CALL(pkey_mprotect, start + reserved / 2, 3 * MIB, RW, -1));
    SHOW(CALL(mmap, start + reserved / 4, 3 * MIB, RW, ANONYMOUS | MAP_FIXED, -1) == (long)start + reserved / 4);
    fill(start, BIG + PAGE), fill(start + reserved / 2, 3 * MIB), fill(start + reserved / 4, 3 * MIB), evict();
    SHOW(sum(start, BIG + PAGE) + sum(start + reserved / 2, 3 * MIB) + sum(start + reserved / 4, 3 * MIB));
    SHOW(access_at(start + BIG + PAGE));
    SHOW(CALL(mmap, start + PAGE, 9 * MIB, PROT_NONE, ANONYMOUS | MAP_FIXED, -1) == (long)start + PAGE);
    SHOW(access_at(start) * 100 + access_at(start + PAGE) * 10 + access_at(start + 5 * MIB));
    SHOW(CALL(mprotect, start, BIG, RW));
    SHOW(sum(start, BIG));
    SHOW(CALL(munmap, start, reserved));
    SHOW(sum(filled(BIG), BIG));
}

static void *read_pages(void *stop) {
    while (!*(_Atomic int *)stop)
        for (long at = 0; at < BIG; at += 64 * PAGE) CHECK(*(volatile long *)(shared + at) == at + 1);
    return 0;
}

static void protection_while_others_read(void) {
    _Atomic int stop = 0;
    pthread_t reader;
    shared = filled(BIG);
    pthread_create(&reader, 0, read_pages, &stop);
    for (long round = 0; round < 600; round++) {
        char *page = shared + round * 7919 % (BIG / PAGE) * PAGE;
        CHECK(CALL(mprotect, page, PAGE, RW) == 0);
        *(volatile long *)(page + 512) += round;
        CHECK(CALL(mprotect, page, PAGE, PROT_READ) == 0);
    }
    stop = 1;
    pthread_join(reader, 0);
    evict();
    SHOW(sum(shared, BIG));
}

// A profiler's or look-ahead's read at a wild address may fall on the cache's empty frames, and map zeros there.
static void *read_frames(void *stop) {
    char line[256], byte;
    long start = 0, frames = 0, low, high;
    FILE *maps = fopen("/proc/self/smaps", "r");
    while (fgets(line, sizeof line, maps)) {
        if (sscanf(line, "%lx-%lx", &low, &high) == 2) start = low;
        if (!strncmp(line, "VmFlags", 7) && strstr(line, " uw") && start >> 44 != 4) frames = start;
    }
    for (long at = 0; !*(_Atomic int *)stop; at = (at + 2 * MIB + PAGE) % (32 * MIB), usleep(200))
        process_vm_readv(getpid(), &(struct iovec){&byte, 1}, 1, &(struct iovec){(void *)(frames + at), 1}, 1, 0);
    return 0;
}

static void protection_under_stray_reads(void) {
    _Atomic int stop = 0;
    pthread_t reader;
    pthread_create(&reader, 0, read_frames, &stop);
    protection_while_others_read();
    stop = 1;
    pthread_join(reader, 0);
}

static void generated_code(void) {
    char *start = map(1024 * MIB, PROT_NONE), *both = start + 512 * MIB, *block = aligned_alloc(PAGE, 8 * MIB);
    SHOW(CALL(mprotect, both, 64 * MIB, RW | PROT_EXEC));
    char *places[] = {both + 5 * MIB, block + PAGE, start, start + 3 * MIB, start + 9 * MIB - PAGE};
    for (int i = 0; i < 5; i++) {
        if (i > 0) SHOW(CALL(mprotect, places[i], PAGE, RW));
        memcpy(places[i], (char[]){0xb8, i + 1, 0, 0, 0, 0xc3}, 6); // mov eax, i + 1; ret
        if (i > 0) SHOW(CALL(mprotect, places[i], PAGE, PROT_READ | PROT_EXEC));
    }
    evict();
    for (int i = 0; i < 5; i++) SHOW(((int (*)(void))places[i])() * 10 + access_at(places[i]));
    SHOW(CALL(mprotect, both, 6 * MIB, PROT_READ | PROT_EXEC));
    evict();
    SHOW(((int (*)(void))places[0])());
    SHOW(CALL(munmap, start, 1024 * MIB));
    SHOW(sum(filled(BIG), BIG));
}

static int overflow(volatile char *above) {
    volatile char frame[256] = {above ? above[0] : 1};
    return frame[0] ? overflow(frame) + frame[1] : 0;
}

static void fiber(void) { overflow(0); }

// There are guard pages in more lines than fit in local memory.
static void guards_of_fiber_stacks(void) {
    enum { FIBERS = 256, STACK = 256 << 10 };
    static char *stacks[FIBERS], handlers_stack[64 << 10];
    for (int i = 0; i < FIBERS; i++) {
        stacks[i] = fill(aligned_alloc(PAGE, STACK), STACK);
        CHECK(CALL(mprotect, stacks[i], PAGE, PROT_NONE) == 0);
    }
    sigaltstack(&(stack_t){.ss_sp = handlers_stack, .ss_size = sizeof handlers_stack}, 0);
    handle(leave);
    for (volatile int i = 0; i < FIBERS; i += 16) {
        ucontext_t context;
        getcontext(&context);
        context.uc_stack = (stack_t){.ss_sp = stacks[i], .ss_size = STACK};
        makecontext(&context, fiber, 0);
        if (!sigsetjmp(escape, 1)) setcontext(&context);
        SHOW(((char *)fault_address - stacks[i]) / PAGE);
    }
    // The C library unmaps blocks this large, so their guards go with them.
    for (int i = 0; i < FIBERS; i++) free(stacks[i]);
    for (int i = 0; i < FIBERS; i++) fill(malloc(STACK), STACK);
}

static void guard_advice(void) {
    char *start = filled(BIG);
    if (CALL(madvise, start, 0, GUARD_INSTALL) < 0) return;
    for (long at = PAGE; at < BIG; at += MIB) CHECK(CALL(madvise, start + at, 2 * PAGE, GUARD_INSTALL) == 0);
    SHOW(CALL(mprotect, start, BIG, RW));
    SHOW(CALL(madvise, start, 4 * MIB, MADV_DONTNEED));
    evict();
    for (long at = PAGE; at < BIG; at += 7 * MIB) SHOW(access_at(start + at) * 10 + access_at(start + at + 2 * PAGE));
    SHOW(CALL(madvise, start, BIG, GUARD_REMOVE));
    SHOW(sum(start, BIG));
}

static void protection_keys(void) {
    char *start = filled(BIG);
    int key = pkey_alloc(0, 0);
    if (key < 0) return;
    SHOW(CALL(pkey_mprotect, start + MIB, 2 * MIB, RW, key));
    pkey_set(key, PKEY_DISABLE_ACCESS), evict();
    SHOW(access_at(start) * 10 + access_at(start + MIB));
    SHOW(CALL(pkey_mprotect, start + MIB, 2 * MIB, RW, 0));
    evict();
    SHOW(sum(start, BIG));
}

static void every_advice(void) {
    char *start = filled(BIG);
    int harmless[] = {0, 1, 2, 3, 10, 11, 16, 17, 19, 20, 21, 22, 23}, invalid[] = {MADV_REMOVE, 5, 99};
    for (int i = 0; i < 13; i++) SHOW(CALL(madvise, start, BIG, harmless[i]));
    for (int i = 0; i < 3; i++) SHOW(CALL(madvise, start, BIG, invalid[i]));
    // Whether the kernel grants these depends on how it was built.
    int optional[] = {MADV_MERGEABLE, MADV_UNMERGEABLE, MADV_NOHUGEPAGE, MADV_HUGEPAGE, 25};
    for (int i = 0; i < 5; i++) CALL(madvise, start, BIG, optional[i]);
    SHOW(sum(start, BIG));
    SHOW(CALL(madvise, start + PAGE, 9 * MIB, MADV_DONTNEED));
    SHOW(CALL(madvise, start + 11 * MIB, 5 * MIB, 24)); // MADV_DONTNEED_LOCKED
    SHOW(CALL(madvise, start + 20 * MIB, 9 * MIB, MADV_FREE));
    fill(start + 20 * MIB, 9 * MIB);
    SHOW(CALL(mprotect, start + 32 * MIB, 9 * MIB, PROT_NONE));
    SHOW(CALL(madvise, start + 33 * MIB + PAGE, 6 * MIB, MADV_DONTNEED));
    SHOW(access_at(start + 36 * MIB));
    evict();
    SHOW(CALL(mprotect, start, BIG, RW));
    SHOW(sum(start, BIG));
    char *block = fill(aligned_alloc(PAGE, MIB), MIB);
    SHOW(CALL(madvise, block + PAGE, MIB / 2, MADV_DONTNEED));
    SHOW(sum(block, MIB));
}

static void advice_by_process(void) {
    char *start = filled(BIG), *local = filled(4 * PAGE);
    struct iovec ranges[] = {{start + PAGE, 9 * MIB}, {local, 2 * PAGE}, {start + 60 * MIB, MIB}};
    long self = syscall(SYS_pidfd_open, getpid(), 0);
    SHOW(CALL(process_madvise, self, ranges, 3, MADV_DONTNEED));
    SHOW(sum(start, BIG) + sum(local, 4 * PAGE));
}

static void locking(void) {
    char *start = filled(BIG);
    unsigned char resident[2];
    for (long at = 100; at < BIG; at += 2 * MIB) {
        CHECK(CALL(mlock, start + at, PAGE) == 0);
        CHECK(CALL(munlock, start + at, PAGE) == 0);
    }
    SHOW(CALL(mlock, start + 100, PAGE));
    SHOW(CALL(mlock2, start + 9 * MIB, PAGE, MLOCK_ONFAULT));
    SHOW(CALL(madvise, start, PAGE, MADV_DONTNEED));
    evict();
    SHOW(CALL(mincore, start, 2 * PAGE, resident) + resident[0] + resident[1]);
    SHOW(CALL(munlockall, 0));
    SHOW(CALL(madvise, start, PAGE, MADV_DONTNEED));
    evict();
    SHOW(sum(start, BIG));
}

static int memory_file(long bytes) {
    int file = memfd_create("mappings", 0);
    CHECK(ftruncate(file, bytes) == 0);
    return file;
}

// One file twice in a row, as ring buffers have it.
static void files_at_fixed_addresses(void) {
    char *ring = map(6 * MIB, PROT_NONE), *start = filled(BIG);
    int file = memory_file(3 * MIB);
    for (long at = 0; at < 6 * MIB; at += 3 * MIB)
        SHOW(CALL(mmap, ring + at, 3 * MIB, RW, MAP_SHARED | MAP_FIXED, file) == (long)ring + at);
    fill(ring + 2 * MIB, 2 * MIB);
    SHOW(CALL(mmap, start + MIB, 2 * MIB, RW, MAP_SHARED | MAP_FIXED, -1));
    SHOW(CALL(mmap, start + 5 * MIB, 2 * PAGE, PROT_READ, MAP_SHARED | MAP_FIXED, file) == (long)start + 5 * MIB);
    evict();
    SHOW(sum(ring, 6 * MIB) + sum(start, BIG));
    SHOW(access_at(start + 5 * MIB));
    SHOW(CALL(msync, ring, 3 * MIB, MS_SYNC));
    SHOW(CALL(remap_file_pages, ring, PAGE, 0, 1, 0));
    SHOW(sum(ring, MIB));
    SHOW(CALL(madvise, ring + 3 * MIB, MIB / 2, MADV_REMOVE));
    SHOW(sum(ring, 6 * MIB));
    SHOW(CALL(mmap, start + 5 * MIB, 2 * PAGE, RW, ANONYMOUS | MAP_FIXED, -1) == (long)start + 5 * MIB);
    SHOW(CALL(munmap, ring, 6 * MIB));
    char *again = filled(6 * MIB);
    evict();
    SHOW(sum(start, BIG) + sum(again, 6 * MIB));
}

static _Atomic int is_replaced;

static void *count_zeros(void *start) {
    long zeros = 0;
    while (!is_replaced)
        for (long at = 0; at < 16 * MIB; at += MIB) zeros += !((volatile char *)start)[at];
    return (void *)zeros;
}

// The file has the same bytes as the memory that it replaces, so a reader sees no change.
static void file_mapped_while_others_read(void) {
    int file = memory_file(16 * MIB);
    for (long at = 0; at < 16 * MIB; at += MIB) CHECK(pwrite(file, "x", 1, at) == 1);
    for (int round = 0; round < 20; round++) {
        pthread_t reader;
        void *zeros, *start = memset(map(16 * MIB, RW), 'x', 16 * MIB);
        is_replaced = 0, pthread_create(&reader, 0, count_zeros, start), usleep(1000);
        CHECK(CALL(mmap, start, 16 * MIB, RW, MAP_SHARED | MAP_FIXED, file) == (long)start);
        is_replaced = 1, pthread_join(reader, &zeros);
        CHECK(!zeros && !munmap(start, 16 * MIB));
    }
}

static void shared_memory_segments(void) {
    char *start = filled(BIG);
    int segment = shmget(IPC_PRIVATE, MIB, 0600);
    char *other = shmat(segment, 0, 0);
    shmctl(segment, IPC_RMID, 0);
    SHOW(CALL(shmat, segment, start + MIB, 0));
    SHOW(CALL(shmat, segment, start + MIB, SHM_REMAP) == (long)start + MIB);
    fill(other + PAGE, MIB / 2), evict();
    SHOW(sum(start, BIG));
    SHOW(CALL(shmdt, start + MIB));
    SHOW(CALL(munmap, start, BIG));
    SHOW(sum(filled(BIG), BIG));
}

static void moving(void) {
    char *start = filled(16 * MIB), *target = map(BIG, PROT_NONE), *local = filled(4 * PAGE);
    int fixed = MREMAP_MAYMOVE | MREMAP_FIXED;
    SHOW(CALL(mprotect, start, 16 * MIB, PROT_READ));
    start = (char *)CALL(mremap, start, 16 * MIB, 40 * MIB, MREMAP_MAYMOVE);
    evict();
    SHOW(sum(start, 40 * MIB) + access_at(start + 30 * MIB));
    SHOW(CALL(mremap, start, 40 * MIB, 12 * MIB, 0) == (long)start);
    SHOW(CALL(mremap, start, 12 * MIB, 12 * MIB, fixed, target + PAGE) == (long)target + PAGE);
    char *copy = (char *)CALL(mremap, target + PAGE, 4 * MIB, 4 * MIB, MREMAP_MAYMOVE | MREMAP_DONTUNMAP);
    SHOW(CALL(mremap, local, 2 * PAGE, 2 * PAGE, fixed, target + 20 * MIB) == (long)target + 20 * MIB);
    SHOW(CALL(mremap, copy + MIB, PAGE, PAGE, fixed, local + 3 * PAGE) == (long)local + 3 * PAGE);
    evict();
    SHOW(sum(target + PAGE, 12 * MIB) + sum(copy, MIB) + sum(target + 20 * MIB, 2 * PAGE) + sum(local + 2 * PAGE, 2 * PAGE));
    SHOW(access_at(target) * 100 + access_at(copy) * 10 + access_at(local + 3 * PAGE));
    SHOW(CALL(mremap, target, 2 * MIB, BIG, MREMAP_MAYMOVE));
}

// None of these changes a byte, whether or not this kernel and this user may make them.
static void placement_and_queries(void) {
    char *start = filled(BIG), *last = start + BIG - PAGE;
    static unsigned char resident[BIG / PAGE];
    long first_node = 1;
    int node = 0, status;
    CALL(mbind, start + PAGE, 9 * MIB, 2, &first_node, 2, 2);
    CALL(move_pages, 0, 1, &last, &node, &status, 2);
    CALL(migrate_pages, 0, 2, &first_node, &first_node);
    CALL(prctl, 0x53564d41, 0, start + 11 * MIB + PAGE, MIB, "name"); // PR_SET_VMA
    SHOW(CALL(prctl, PR_SET_THP_DISABLE, 1));
    SHOW(CALL(msync, start, BIG, MS_SYNC));
    SHOW(CALL(mincore, start, BIG, resident));
    SHOW(CALL(remap_file_pages, start, PAGE, 0, 1, 0));
    SHOW(CALL(mmap, start, PAGE, RW, ANONYMOUS | MAP_FIXED_NOREPLACE, -1));
    SHOW(sum(fill(sbrk(MIB), MIB), MIB));
    evict();
    SHOW(sum(start, BIG));
}

// Runs one operation on a new ring. Returns 1 if this kernel or this user has no rings.
static int run_on_ring(struct io_uring_sqe operation, struct iovec *buffer, void (*after_registering)(void)) {
    struct io_uring_params layout = {.flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN};
    long ring = CALL(io_uring_setup, 1, &layout);
    if (ring < 0) return 1;
    char *queues = mmap(0, PAGE, RW, MAP_SHARED, ring, IORING_OFF_SQ_RING);
    *(struct io_uring_sqe *)mmap(0, PAGE, RW, MAP_SHARED, ring, IORING_OFF_SQES) = operation;
    *(_Atomic unsigned *)(queues + layout.sq_off.tail) = 1;
    if (buffer) CHECK(CALL(io_uring_register, ring, IORING_REGISTER_BUFFERS, buffer, 1) == 0), after_registering();
    CHECK(CALL(io_uring_enter, ring, 1, 1, IORING_ENTER_GETEVENTS) == 1);
    return ((struct io_uring_cqe *)(queues + layout.cq_off.cqes))->res;
}

static void freeze_buffer(void) { CHECK(CALL(mprotect, shared, MIB, PROT_READ) == 0), evict(); }

// The kernel writes to a registered buffer whatever its protection has become.
static void protection_of_pinned_pages(void) {
    int file = memory_file(0);
    CHECK(write(file, "written by the kernel", 22) == 22);
    shared = filled(BIG);
    struct io_uring_sqe reading = {.opcode = IORING_OP_READ_FIXED, .fd = file, .addr = (long)shared, .len = 22};
    SHOW(run_on_ring(reading, &(struct iovec){shared, 2 * PAGE}, freeze_buffer));
    SHOW(sum(shared, BIG));
}

static void attributes_in_a_forked_child(void) {
    char *start = filled(BIG);
    SHOW(CALL(mmap, start + MIB, PAGE, RW, MAP_SHARED | MAP_FIXED, memory_file(PAGE)) == (long)start + MIB);
    SHOW(CALL(mprotect, start + 4 * MIB, 4 * MIB, PROT_READ));
    evict(), fflush(stdout);
    if (!fork()) {
        SHOW(access_at(start + 3 * MIB) * 10 + access_at(start + 5 * MIB));
        SHOW(CALL(madvise, start + 6 * MIB, PAGE, MADV_DONTNEED));
        SHOW(sum(start, 8 * MIB) + access_at(start + 6 * MIB));
        start[MIB] = 42;
        exit(0);
    }
    wait(0);
    SHOW(start[MIB]);
}

// A child makes the same calls at the same addresses, while its parent lives and after that has become another program.
static void children_stay_ordinary(void) {
    if (!fork()) execl("/proc/self/exe", "calls", "child", arguments[2], "first", NULL);
    wait(0);
    fflush(stdout);
    int ends[2];
    CHECK(pipe2(ends, O_CLOEXEC) == 0);
    if (!fork()) {
        close(ends[1]);
        CHECK(read(ends[0], ends, 1) == 0);
        execl("/proc/self/exe", "calls", "child", arguments[2], "last", NULL);
    }
    execl("/proc/self/exe", "calls", "successor", arguments[2], NULL);
}

static void successor(void) {
    int status;
    CHECK(wait(&status) > 0 && status == 0);
}

static void child(void) {
    char *start = (char *)(4L << 44);
    SHOW(CALL(mmap, start, MIB, RW, ANONYMOUS | MAP_FIXED, -1) == (long)start);
    SHOW(CALL(madvise, fill(start, MIB), PAGE, MADV_DONTNEED));
    SHOW(CALL(mprotect, start, PAGE, PROT_NONE));
    SHOW(access_at(start) + sum(start + PAGE, MIB - PAGE));
}

// Leaves a child behind, which makes those calls once its parent's process has ended.
static void leave_an_orphan(void) {
    char parent[16];
    sprintf(parent, "%d", getpid());
    if (!fork()) execl("/proc/self/exe", "calls", "orphan", arguments[2], parent, NULL);
}

static void orphan(void) {
    while (getppid() == atoi(arguments[3])) usleep(1000);
    child();
}

// Runs the rest of the command line, which the test makes another job.
// Each of these is larger than the budget.
static void large_writable_code(void) {
    char *opened = filled(BIG), *made = map(BIG, RW | PROT_EXEC);
    SHOW(CALL(mprotect, opened + PAGE, BIG - 3 * PAGE, RW | PROT_EXEC));
    SHOW(CALL(mprotect, opened + 9 * MIB, PAGE, RW));
    fill(made, BIG);
    for (int round = 0; round < 2; round++, evict()) {
        long total = 0;
        for (long at = PAGE; at < BIG; at += 2 * MIB)
            for (int i = 0; i < 2; i++) {
                char *code = (i ? made : opened) + at;
                if (round) total += ((int (*)(void))code)();
                memcpy(code, (char[]){0xb8, at / MIB + round, 0, 0, 0, 0xc3}, 6); // mov eax, ...; ret
                total += ((int (*)(void))code)();
            }
        SHOW(total);
    }
    SHOW(sum(opened, BIG) + sum(made, BIG));
    fflush(stdout);
    if (!fork()) SHOW(((int (*)(void))(made + 4 * MIB + PAGE))()), exit(0);
    wait(0);
}

static void opened_later(void) {
    char *start = map(BIG, PROT_READ);
    SHOW(access_at(start + 5 * MIB) + sum(start, BIG));
    SHOW(CALL(mprotect, start, BIG, RW));
    SHOW(sum(fill(start, BIG), BIG));
}

static void grown_from_a_small_mapping(void) {
    for (int protection = PROT_NONE; protection <= RW; protection = 2 * protection + 1) {
        char *start = filled(16 * PAGE);
        SHOW(CALL(mprotect, start, 16 * PAGE, protection));
        start = (char *)CALL(mremap, start, 16 * PAGE - 1, BIG + 1, MREMAP_MAYMOVE);
        SHOW(access_at(start) * 10 + access_at(start + BIG));
        SHOW(CALL(mprotect, start, BIG + 1, RW) + sum(start, 32 * PAGE));
        SHOW(sum(fill(start, BIG), BIG));
        SHOW(CALL(munmap, start, BIG + 1));
    }
    // A shared mapping stays shared, and one that a fork wipes is still wiped.
    char *shared = mmap(0, MIB, RW, MAP_SHARED | MAP_ANONYMOUS, -1, 0), *wiped = map(PAGE, RW);
    SHOW(CALL(munmap, shared + PAGE, MIB - PAGE) + CALL(madvise, wiped, PAGE, MADV_WIPEONFORK));
    shared = (char *)CALL(mremap, shared, PAGE, MIB, MREMAP_MAYMOVE);
    wiped = (char *)CALL(mremap, wiped, PAGE, MIB, MREMAP_MAYMOVE);
    *wiped = 5;
    if (!fork()) *shared = 1 + *wiped, _exit(0);
    wait(0);
    SHOW(*shared);
}

// The filter sees a length in two halves.
static void mapped_in_whole_gigabytes(void) {
    char *start = map(8L << 30, PROT_NONE);
    SHOW(CALL(mprotect, start, BIG, RW));
    SHOW(sum(fill(start, BIG), BIG));
    SHOW(sum(map(16L << 30, PROT_READ) + (9L << 30), MIB));
}

// The stock build would grant it all.
static void opening_a_vast_reservation(void) {
    for (int round = 0; round < 2; round++) {
        char *start = map(16L << 30, PROT_READ), *end = start;
        while (end < start + BIG && !(round ? mmap(end, MIB, RW, ANONYMOUS | MAP_FIXED, -1, 0) != end : mprotect(end, MIB, RW))) end = fill(end, MIB) + MIB;
        CHECK(end > start && end < start + BIG && errno == ENOMEM && !mprotect(start, MIB, RW) && !CALL(munmap, start, 16L << 30));
    }
}

static void parent_of(void) {
    if (!fork()) execvp(arguments[3], arguments + 3);
    int status;
    wait(&status);
    CHECK(status == 0);
}

static void refused_calls(void) {
    char *start = filled(BIG);
    uint64_t before = sum(start, BIG);
    CHECK(CALL(mlockall, MCL_CURRENT) == -ENOMEM);
    CHECK(CALL(mlock, start, BIG) == -ENOMEM);
    CHECK(CALL(MSEAL, start, PAGE, 0) == -EPERM);
    CHECK(CALL(madvise, start, PAGE, MADV_WIPEONFORK) == -EINVAL);
    // These addresses are kept for small blocks, of which there is none yet.
    char *unused = (char *)(((long)start & -(1L << 44)) + (1L << 40));
    CHECK(CALL(mmap, unused, MIB, RW, ANONYMOUS | MAP_FIXED, -1) == -ENOMEM);

    struct io_uring_sqe advice = {.opcode = IORING_OP_MADVISE, .addr = (long)start, .len = BIG, .fadvise_advice = MADV_DONTNEED};
    int advised = run_on_ring(advice, 0, 0);
    CHECK(advised == -EACCES || advised == 1);

    long own = syscall(SYS_userfaultfd, UFFD_USER_MODE_ONLY);
    struct uffdio_register watch = {{(long)start, BIG}, UFFDIO_REGISTER_MODE_MISSING};
    CHECK(ioctl(own, UFFDIO_API, &(struct uffdio_api){UFFD_API}) == 0);
    CHECK(CALL(ioctl, own, UFFDIO_REGISTER, &watch) == -EBUSY);
    CHECK(CALL(ioctl, own, UFFDIO_UNREGISTER, &watch.range) == -EINVAL);
    evict();
    CHECK(sum(start, BIG) == before && access_at(start) == RW);
}

int main(int count, char **words) {
    arguments = words, route = words[2][0];
#define CASE(name) if (!strcmp(words[1], #name)) return name(), puts("done"), 0;
    CASE(protection_outlasts_eviction) CASE(write_barrier) CASE(reserve_then_commit) CASE(protection_while_others_read)
    CASE(generated_code) CASE(guards_of_fiber_stacks) CASE(guard_advice) CASE(protection_keys) CASE(every_advice)
    CASE(advice_by_process) CASE(locking) CASE(files_at_fixed_addresses) CASE(shared_memory_segments) CASE(moving)
    CASE(placement_and_queries) CASE(protection_of_pinned_pages) CASE(children_stay_ordinary) CASE(child)
    CASE(attributes_in_a_forked_child) CASE(protection_under_stray_reads) CASE(file_mapped_while_others_read)
    CASE(successor) CASE(leave_an_orphan) CASE(orphan) CASE(parent_of) CASE(refused_calls)
    CASE(large_writable_code) CASE(opened_later) CASE(opening_a_vast_reservation) CASE(mapped_in_whole_gigabytes) CASE(grown_from_a_small_mapping)
    return 2;
}
