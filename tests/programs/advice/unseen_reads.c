// Reads the entries of evicted pages in /proc/self/pagemap by routes that go round the C library's exported functions.
// Each may fail, but must not call a page untouched. Ordinary reads of the same descriptor must work, at any offset.
#define _GNU_SOURCE
#include "positions.h"
#include <aio.h>
#include <fcntl.h>
#include <linux/io_uring.h>
#include <stdint.h>
#include <sys/syscall.h>

enum { BYTES = 20 * MIB, PAGES = BYTES / PAGE, WAYS_TO_OPEN = 9 };
static const char PATH[] = "/proc/self/pagemap";
static uint64_t entries[PAGES];
static long offset;
static int misled;

static long bare(long number, long first, void *second, long third, long fourth) {
    register long r10 __asm__("r10") = fourth;
    __asm__ volatile("syscall" : "+a"(number) : "D"(first), "S"(second), "d"(third), "r"(r10) : "rcx", "r11", "memory");
    return number;
}

static char *link_to(const char *folder, int file) {
    static char path[64];
    sprintf(path, "%s%d", folder, file);
    return path;
}

static int open_by(int way) {
    if (way == 5) return open(link_to("/proc/self/fd/", open_by(0)), O_RDONLY);
    if (way == 6) return openat(open("/proc/self/fd", O_PATH), link_to("", open_by(0)), O_RDONLY);
    if (way == 7) return fileno(fopen(link_to("/dev/fd/", open_by(0)), "r"));
    if (way == 8) return dup2(open_by(0), 0) ? -1 : open("/dev/stdin", O_RDONLY);
    if (way == 0) return open(PATH, O_RDONLY | O_CLOEXEC);
    if (way == 1) return openat(open("/proc/thread-self", O_PATH), "pagemap", O_RDONLY);
    if (way == 2) return syscall(SYS_openat, AT_FDCWD, PATH, O_RDONLY);
    return way == 3 ? fileno(fopen(PATH, "r")) : dup(open64(PATH, O_RDONLY));
}

static long by_io_uring(int file) {
    struct io_uring_params parameters = {0};
    int ring = syscall(SYS_io_uring_setup, 1, &parameters);
    if (ring < 0) return -1;
    char *queues = mmap(NULL, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQ_RING);
    struct io_uring_sqe *request = mmap(NULL, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQES);
    *request = (struct io_uring_sqe){.opcode = IORING_OP_READ, .fd = file, .addr = (long)entries, .len = sizeof entries, .off = offset};
    *(volatile unsigned *)(queues + parameters.sq_off.tail) = 1;
    CHECK(syscall(SYS_io_uring_enter, ring, 1, 1, IORING_ENTER_GETEVENTS, NULL, 0L) == 1);
    while (!*(volatile unsigned *)(queues + parameters.cq_off.tail)) usleep(1000);
    return ((volatile struct io_uring_cqe *)(queues + parameters.cq_off.cqes))->res;
}

static long by_posix_aio(int file) {
    struct aiocb request = {.aio_fildes = file, .aio_buf = entries, .aio_nbytes = sizeof entries, .aio_offset = offset};
    CHECK(!aio_read(&request));
    while (aio_suspend(&(const struct aiocb *){&request}, 1, NULL)) continue;
    return aio_return(&request);
}

static long by_freopen(void) {
    FILE *stream = freopen(PATH, "r", fopen("/dev/null", "r"));
    return stream && !fseek(stream, offset, SEEK_SET) ? fread(entries, 1, sizeof entries, stream) : -1;
}

static void judge(const char *route, long bytes) {
    int untouched = 0;
    for (long page = 0; page < bytes / 8; page++) untouched += !(entries[page] >> 62);
    if (untouched) fprintf(stderr, "%s calls %d pages untouched\n", route, untouched);
    misled += untouched;
}

int main(void) {
    become("worker");
    offset = (long)memset(map(BYTES), 7, BYTES) / PAGE * 8;
    become("child");
    crowd();
    int status;
    if (!fork()) judge("a small child's bare pread", bare(SYS_pread64, open_by(0), entries, sizeof entries, offset)), _exit(!!misled);
    CHECK(wait(&status) > 0);
    judge("freopen", by_freopen());
    for (int way = 0; way < WAYS_TO_OPEN; way++) {
        int file = open_by(way);
        CHECK(fcntl(file, F_GETFD) == (way == 0 ? FD_CLOEXEC : 0));
        judge("io_uring", by_io_uring(file));
        judge("aio_read", by_posix_aio(file));
        CHECK(lseek(file, offset, SEEK_SET) == offset);
        judge("a bare read", bare(SYS_read, file, entries, sizeof entries, 0));

        CHECK(pread(file, entries, sizeof entries, offset) == sizeof entries);
        judge("pread", sizeof entries);
        long stack = (long)&file / PAGE * 8;
        CHECK(pread(file, entries, 8, stack) == 8 && syscall(SYS_pread64, file, entries + 1, 8L, stack) == 8);
        CHECK(lseek(file, stack, SEEK_SET) == stack && read(file, entries + 2, 8) == 8);
        judge("a read of the stack's entry", 3 * 8);
    }
    FILE *again = fopen(link_to("/dev/fd/", open_by(0)), "r");
    CHECK(!fseek(again, offset, SEEK_SET) && fread(entries, sizeof entries, 1, again) == 1);
    judge("a stream that was opened through a link", sizeof entries);
    // The file that the runtime opens in the place of `pagemap` must not pass for it.
    long digits = read(open(link_to("/proc/self/fd/", open("/proc/self/oom_score_adj", O_PATH)), O_RDONLY), entries, 64);
    CHECK(digits > 0 && digits < 8);
    CHECK(!misled && !status);
    puts("done");
}
