// Records in which order an all-local program touches the pages that it has from mmap(), which is jemalloc's heap in DuckDB and
// polars. crates/governor/examples/replay_paging.rs replays the trace. It needs the right to userfaultfd, and one core is fastest:
//
//   cc -O2 -shared -fPIC bench/paging-trace.c -o trace.so
//   taskset -c 0 env TRACE=FILE LD_PRELOAD=./trace.so PROGRAM
//
// The heap lies in shared memory, and is unmapped after each epoch, so a page's first load and first store in an epoch fault.
// A record is two 32-bit words: a page, and argument << 3 | kind.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

// The argument is the thread; the thread; the number of pages; or whether any byte is not zero, and then a sample follows.
enum Kind { LOAD, STORE, FREE, CONTENT };
// An epoch takes at least this many faults, and this much of the program's own time, so that random accesses make progress.
enum { EPOCH_FAULTS = 12000, EPOCH_US = 50000 };
enum { PAGE = 4096, LINE = 2 << 20, CONTINUE_PROTECTED = 2, READ_WRITE = PROT_READ | PROT_WRITE };
#define HEAP_BYTES (32ul << 30)

static char *heap, *alias, is_written[HEAP_BYTES / PAGE];
static size_t used_bytes;
static int userfault;
static FILE *trace;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

static void record(size_t page, enum Kind kind, size_t argument) {
    uint32_t words[] = {page, argument << 3 | kind};
    fwrite(words, sizeof words, 1, trace);
}

static long user_us(void) {
    struct rusage usage;
    getrusage(RUSAGE_SELF, &usage);
    return usage.ru_utime.tv_sec * 1000000 + usage.ru_utime.tv_usec;
}

static void end_epoch(void) {
    for (size_t page = 0; page < used_bytes / PAGE; page++) {
        if (!is_written[page]) continue;
        uint64_t *words = (uint64_t *)(alias + page * PAGE), sample = 0, any = 0;
        for (int i = 256; i < 272; i++) sample |= words[i];
        for (int i = 0; i < PAGE / 8 && !any; i++) any = words[i];
        record(page, CONTENT, any != 0);
        fwrite(&sample, sizeof sample, 1, trace);
        is_written[page] = 0;
    }
    syscall(SYS_madvise, heap, used_bytes, MADV_DONTNEED);
}

static void serve(const struct uffd_msg *fault) {
    struct uffdio_range range = {fault->arg.pagefault.address / PAGE * PAGE, PAGE};
    size_t page = (range.start - (uintptr_t)heap) / PAGE, flags = fault->arg.pagefault.flags;
    int writes = (flags & UFFD_PAGEFAULT_FLAG_WRITE) != 0;
    record(page, writes ? STORE : LOAD, fault->arg.pagefault.feat.ptid % 256);
    is_written[page] |= writes;
    if (flags & UFFD_PAGEFAULT_FLAG_WP) {
        ioctl(userfault, UFFDIO_WRITEPROTECT, &(struct uffdio_writeprotect){.range = range});
        return;
    }
    if (!(flags & UFFD_PAGEFAULT_FLAG_MINOR)) __atomic_fetch_add(alias + page * PAGE, 0, __ATOMIC_RELAXED);
    if (ioctl(userfault, UFFDIO_CONTINUE, &(struct uffdio_continue){.range = range, .mode = writes ? 0 : CONTINUE_PROTECTED}))
        ioctl(userfault, UFFDIO_WAKE, &range);
}

static void *serve_all(void *unused) {
    struct uffd_msg fault;
    for (long faults = 0, since_us = 0;;) {
        if (read(userfault, &fault, sizeof fault) < 0) continue;
        pthread_mutex_lock(&lock);
        serve(&fault);
        if (++faults >= EPOCH_FAULTS && faults % 1000 == 0 && user_us() - since_us >= EPOCH_US + faults)
            end_epoch(), faults = 0, since_us = user_us();
        pthread_mutex_unlock(&lock);
    }
    return unused;
}

__attribute__((constructor)) static void start(void) {
    int memory = memfd_create("heap", 0);
    heap = (char *)syscall(SYS_mmap, 1ul << 45, HEAP_BYTES, READ_WRITE, MAP_SHARED | MAP_NORESERVE, memory, 0l);
    alias = (char *)syscall(SYS_mmap, NULL, HEAP_BYTES, READ_WRITE, MAP_SHARED | MAP_NORESERVE, memory, 0l);
    userfault = syscall(SYS_userfaultfd, O_CLOEXEC);
    struct uffdio_api api = {.api = UFFD_API, .features = UFFD_FEATURE_THREAD_ID | UFFD_FEATURE_MINOR_SHMEM};
    struct uffdio_register all = {.range = {(uintptr_t)heap, HEAP_BYTES},
                                  .mode = UFFDIO_REGISTER_MODE_MISSING | UFFDIO_REGISTER_MODE_MINOR | UFFDIO_REGISTER_MODE_WP};
    if (ftruncate(memory, HEAP_BYTES) || ioctl(userfault, UFFDIO_API, &api) || ioctl(userfault, UFFDIO_REGISTER, &all) ||
        !(trace = fopen(getenv("TRACE"), "w")))
        perror("cannot trace"), _exit(1);
    unsetenv("LD_PRELOAD");
    pthread_create(&(pthread_t){0}, NULL, serve_all, NULL);
}

static int is_in_heap(char *address) { return heap && (size_t)(address - heap) < HEAP_BYTES; }

static int give_back(char *start, size_t bytes) {
    size_t first = (start - heap) / PAGE, pages = (bytes + PAGE - 1) / PAGE;
    pthread_mutex_lock(&lock);
    record(first, FREE, pages);
    memset(is_written + first, 0, pages);
    syscall(SYS_madvise, start, pages * PAGE, MADV_REMOVE);
    return pthread_mutex_unlock(&lock);
}

void *mmap(void *start, size_t bytes, int protection, int flags, int file, off_t offset) {
    if (is_in_heap(start) && flags & MAP_FIXED) return give_back(start, bytes), start;
    if (!heap || !(flags & MAP_ANONYMOUS) || flags & (MAP_FIXED | MAP_STACK) || protection != READ_WRITE)
        return (void *)syscall(SYS_mmap, start, bytes, protection, flags, file, offset);
    return heap + __atomic_fetch_add(&used_bytes, (bytes + LINE - 1) / LINE * LINE, __ATOMIC_RELAXED);
}

void *mmap64(void *, size_t, int, int, int, off_t) __attribute__((alias("mmap")));

int munmap(void *start, size_t bytes) { return is_in_heap(start) ? give_back(start, bytes) : syscall(SYS_munmap, start, bytes); }

int madvise(void *start, size_t bytes, int advice) {
    if (!is_in_heap(start)) return syscall(SYS_madvise, start, bytes, advice);
    return advice == MADV_DONTNEED || advice == MADV_FREE ? give_back(start, bytes) : 0;
}
