// usage: pinned_loops MIB
//
// Loops that get private buffers and shared sectors run over a table of which the kernel has pinned some pages. After
// each loop the kernel reads those pages, and then writes them; and a forked child adds up a sample of the table.
#define _GNU_SOURCE
#include <linux/io_uring.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#define CHECK(condition) ((condition) ? (void)0 : (perror(#condition), exit(1)))
#define PINS 4
#define PIN_WORDS 4096

static uint64_t *table;
static size_t words;
static struct iovec pins[PINS];
static int ring, ends[2];
static struct io_uring_params layout;
static char *queues;
static struct io_uring_sqe *entry;

static uint64_t mix(uint64_t x) {
    x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
    return (x ^ (x >> 27)) * 0x94d049bb133111eb >> 7;
}

__attribute__((noinline)) static void fill(uint64_t *to, size_t count) {
    for (size_t i = 0; i < count; i++) to[i] = i * 3;
}

__attribute__((noinline)) static uint64_t sum(const uint64_t *from, size_t count) {
    uint64_t total = 0;
    for (size_t i = 0; i < count; i++) total += from[i];
    return total;
}

__attribute__((noinline)) static uint64_t gather(const uint64_t *from, size_t count) {
    uint64_t total = 0;
    for (size_t i = 0; i < count / 32; i++) total += from[mix(i) % count];
    return total;
}

__attribute__((noinline)) static void scatter(uint64_t *to, size_t count) {
    for (size_t i = 0; i < count / 32; i++) to[mix(~i) % count] = i;
}

__attribute__((noinline)) static void count_atomically(uint64_t *counters, size_t count) {
    for (size_t i = 0; i < count / 32; i++) __atomic_fetch_add(&counters[mix(i * 5) % count], 1, __ATOMIC_ACQ_REL);
}

// Moves a pinned range to or from the pipe, by the kernel's own reference to its pages.
static void transfer(int opcode, int pin) {
    int is_read = opcode == IORING_OP_READ_FIXED;
    if (ring < 0) return CHECK((is_read ? readv : writev)(ends[!is_read], &pins[pin], 1) == 8 * PIN_WORDS);
    *entry = (struct io_uring_sqe){opcode, .fd = ends[!is_read], .off = -1, .addr = (uintptr_t)pins[pin].iov_base, .len = 8 * PIN_WORDS, .buf_index = pin};
    atomic_fetch_add((atomic_uint *)(queues + layout.sq_off.tail), 1);
    CHECK(syscall(SYS_io_uring_enter, ring, 1, 1, IORING_ENTER_GETEVENTS, NULL, 0) == 1);
    unsigned head = atomic_fetch_add((atomic_uint *)(queues + layout.cq_off.head), 1);
    CHECK(((struct io_uring_cqe *)(queues + layout.cq_off.cqes))[head % layout.cq_entries].res == 8 * PIN_WORDS);
}

static void let_others_look(void) {
    static uint64_t copy[PIN_WORDS];
    for (int pin = 0; pin < PINS; pin++) {
        transfer(IORING_OP_WRITE_FIXED, pin);
        CHECK(read(ends[0], copy, sizeof copy) == sizeof copy);
        uint64_t total = 0;
        for (int i = 0; i < PIN_WORDS; i++) total += copy[i] = mix(copy[i]);
        CHECK(write(ends[1], copy, sizeof copy) == sizeof copy);
        transfer(IORING_OP_READ_FIXED, pin);
        printf("%lu ", total);
    }
    fflush(stdout);
    if (!fork()) {
        uint64_t total = 0;
        for (size_t i = 0; i < 200; i++) total += table[mix(i * 5) % words] + table[mix(~i) % words];
        _exit(dprintf(1, "%lu\n", total) < 0);
    }
    int status;
    CHECK(wait(&status) > 0 && !status);
}

int main(int argc, char **argv) {
    words = strtoul(argv[1], NULL, 10) << 17;
    CHECK((table = aligned_alloc(4096, 8 * words)) && !pipe(ends));
    fill(table, words);
    // The first ranges have left the machine, and come back as single pages. The last is in a whole line.
    for (int pin = 0; pin < PINS; pin++) pins[pin] = (struct iovec){table + words / PINS * (pin + 1) - 9 * PIN_WORDS, 8 * PIN_WORDS};
    if ((ring = syscall(SYS_io_uring_setup, 1, &layout)) >= 0) {
        queues = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQ_RING);
        entry = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQES);
        if (syscall(SYS_io_uring_register, ring, IORING_REGISTER_BUFFERS, pins, PINS)) ring = -1;
    }
    for (int round = 0; round < 2; round++) {
        printf("%lu ", sum(table, words)), let_others_look();
        printf("%lu ", gather(table, words)), let_others_look();
        scatter(table, words), let_others_look();
        count_atomically(table, words), let_others_look();
        if (!round) fill(table, words), let_others_look();
    }
    printf("%lu\n", sum(table, words));
}
