// What a program may do with the addresses that it has reserved or unmapped, and with the flags of `mmap`. The argument is the case.
#define _GNU_SOURCE
#include "positions.h"
#include <errno.h>
#include <fcntl.h>
#include <sys/shm.h>

enum { RW = PROT_READ | PROT_WRITE, ANONYMOUS = MAP_PRIVATE | MAP_ANONYMOUS, TO = MREMAP_MAYMOVE | MREMAP_FIXED };
static const size_t SIZES[] = {MIB / 2, 3 * MIB, 17 * MIB};

static char *reserve(size_t bytes) {
    char *start = mmap(NULL, bytes, PROT_NONE, ANONYMOUS, -1, 0);
    return CHECK(start != MAP_FAILED), start;
}

static int is_mapped(char *page) {
    static int ends[2];
    unsigned char byte;
    if (!ends[1]) CHECK(!pipe(ends));
    int is_readable = write(ends[1], page, 1) == 1 && read(ends[0], &byte, 1) == 1;
    CHECK(!msync(page, PAGE, MS_ASYNC) == is_readable && !mincore(page, PAGE, &byte) == is_readable);
    return is_readable;
}

static int is_all(char *start, size_t bytes, char value) { return *start == value && !memcmp(start, start + 1, bytes - 1); }

static void check_in_a_child(char *hole) {
    int status;
    if (!fork()) {
        CHECK(!is_mapped(hole) && is_mapped(hole + PAGE) && mprotect(hole, PAGE, RW) && madvise(hole, PAGE, MADV_DONTNEED));
        CHECK(mmap(hole, PAGE, RW, ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0) == hole && !(*hole)++);
        if (!fork()) _exit(*hole != 1 || hole[PAGE] != 7);
        _exit(wait(&status) < 0 || status);
    }
    CHECK(wait(&status) > 0 && !status);
}

static void holes(size_t bytes) {
    char *start = memset(map(bytes), 7, bytes), *hole = start + bytes / 2;
    CHECK(!munmap(hole, PAGE) && !is_mapped(hole) && is_mapped(hole - PAGE) && is_mapped(hole + PAGE));
    CHECK(mmap(hole, 2 * PAGE, RW, ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0) == MAP_FAILED && errno == EEXIST);
    check_in_a_child(hole), crowd(), check_in_a_child(hole);
    CHECK(!is_mapped(hole) && mmap(hole, PAGE, RW, ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0) == hole);
    CHECK(is_all(start, bytes / 2, 7) && is_all(hole, PAGE, 0) && hole[PAGE] == 7);
    CHECK(mremap(start, bytes, bytes / 2, 0) == start && !is_mapped(hole));
    CHECK(mremap(start, bytes / 2, bytes, 0) == start && is_all(hole, bytes / 2, 0));
    char *next = map(bytes), *moved = mremap(start, bytes, 40 * MIB, MREMAP_MAYMOVE);
    CHECK(is_all(moved, bytes / 2, 7) && is_all(moved + bytes / 2, 40 * MIB - bytes / 2, 0) && (moved == start || !is_mapped(start)));
    CHECK(!munmap(moved, 40 * MIB) && !is_mapped(moved) && !munmap(next, bytes) && !is_mapped(next));
}

static void freed_addresses(size_t bytes) {
    int file = memfd_create("ring", 0), segment = shmget(IPC_PRIVATE, bytes, 0600);
    char *data = memset(map(bytes), 5, bytes), *room = memset(map(2 * bytes), 7, 2 * bytes);
    CHECK(!ftruncate(file, 2 * bytes) && !munmap(room, 2 * bytes));
    char *attached = shmat(segment, room, 0);
    CHECK(!shmctl(segment, IPC_RMID, NULL) && attached == room && !munmap(room, bytes));
    for (int half = 0; half < 2; half++) CHECK(mmap(room + half * bytes, bytes, RW, MAP_SHARED | MAP_FIXED, file, 0) != MAP_FAILED);
    *(volatile char *)room = 9;
    CHECK(((volatile char *)room)[bytes] == 9);
    char *grown = mremap(room, bytes, 2 * bytes, MREMAP_MAYMOVE);
    CHECK(grown != MAP_FAILED && *grown == 9 && !is_mapped(room) && !munmap(room, 2 * bytes));
    CHECK(mmap(room, bytes, RW, ANONYMOUS, -1, 0) == room && is_all(room, bytes, 0));
    CHECK(mremap(data, bytes, bytes, TO, room + bytes) == room + bytes && !is_mapped(data));
    crowd();
    CHECK(is_all(room, bytes, 0) && is_all(room + bytes, bytes, 5));
}

// The file is larger than the cluster.
static void file_in_a_reservation(size_t offset) {
    size_t bytes = 4ul << 30;
    int file = memfd_create("table", 0), status;
    char *room = reserve(2 * bytes), *table = room + offset;
    CHECK(pwrite(file, "x", 1, bytes - 1) == 1 && mmap(table, bytes, PROT_READ, MAP_PRIVATE | MAP_FIXED | MAP_NORESERVE, file, 0) == table);
    CHECK(!mprotect(table, bytes, RW));
    *table = 'y';
    CHECK(!mprotect(room, offset, RW));
    memset(room, 7, offset), crowd();
    if (!fork()) _exit(!(*table == 'y' && table[bytes - 1] == 'x' && is_all(room, offset, 7)));
    CHECK(wait(&status) > 0 && !status && *table == 'y' && table[bytes - 1] == 'x');
    CHECK(mmap(table, 8 * MIB, RW, ANONYMOUS | MAP_FIXED, -1, 0) == table && is_all(table, 8 * MIB, 0));
    CHECK(!munmap(table + 8 * MIB, bytes) && mmap(table + 8 * MIB, 8 * MIB, RW, ANONYMOUS | MAP_FIXED, -1, 0) != MAP_FAILED);
    memset(table, 7, 16 * MIB), crowd();
    CHECK(is_all(room, offset + 16 * MIB, 7) && !munmap(room, 2 * bytes));
}

// So are these together.
static void small_reservations(size_t unused) {
    for (int i = 0; i < 1000; i++) {
        char *start = reserve(MIB);
        if (i % 100 == 0) CHECK(!mprotect(start, PAGE, RW) && !(*start)++);
    }
}

// And so would this be with a copy.
static void growth_without_a_start(size_t cut_bytes) {
    char *start = map(800 * MIB), *after = map(16 * MIB);
    start[cut_bytes] = 7;
    CHECK(!munmap(start, cut_bytes));
    start = mremap(start + cut_bytes, 800 * MIB - cut_bytes, 850 * MIB, MREMAP_MAYMOVE);
    CHECK(start != MAP_FAILED && *start == 7 && !start[850 * MIB - 1] && !munmap(start, 850 * MIB) && !munmap(after, 16 * MIB));
}

static void locked_growth(size_t unused) {
    char *start = mmap(NULL, MIB / 2, RW, ANONYMOUS | MAP_LOCKED, -1, 0);
    CHECK(start != MAP_FAILED && (start = mremap(memset(start, 7, MIB / 2), MIB / 2, MIB, MREMAP_MAYMOVE)) != MAP_FAILED);
    CHECK(madvise(start + MIB - PAGE, PAGE, MADV_DONTNEED) == -1 && is_all(start, MIB / 2, 7) && !munmap(start, MIB));
}

// On Linux these 8,000 pieces are as many mappings, and their holes are none.
static void many_holes(char *start) {
    char line[999];
    int mappings = 0;
    for (int i = 0; i < 8000; i++) CHECK(!munmap(start + 2 * i * PAGE, PAGE));
    for (FILE *list = fopen("/proc/self/maps", "r"); fgets(line, sizeof line, list);) mappings++;
    CHECK(mappings < 10000);
}

static void every_hole_faults(char *start) {
    int status;
    many_holes(memset(start, 7, 16000 * PAGE));
    for (int round = 0; round < 2; round++, crowd())
        for (int i = 14000; i < 16000; i++) CHECK(i % 2 ? is_all(start + i * PAGE, PAGE, 7) : !is_mapped(start + i * PAGE));
    check_in_a_child(start + 15000 * PAGE);
    for (int i = 14000; i < 16000; i += 4) CHECK(mmap(start + i * PAGE, PAGE, RW, ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0) != MAP_FAILED);
    crowd();
    int is_parent = fork();
    if (is_parent) CHECK(wait(&status) > 0 && !status);
    for (int i = 14000; i < 16000; i++) CHECK(i % 4 == 2 ? !is_mapped(start + i * PAGE) : is_all(start + i * PAGE, PAGE, i % 2 * 7));
    if (!is_parent) _exit(0);
    CHECK(!munmap(start, 16000 * PAGE) && is_all(map(16000 * PAGE), 16000 * PAGE, 0));
}

int main(int count, char **arguments) {
    become("worker");
    munmap(map(16 * MIB), 16 * MIB);
    if (!strcmp(arguments[1], "many_holes")) many_holes(map(16000 * PAGE)), puts("done");
    if (!strcmp(arguments[1], "every_hole_faults")) every_hole_faults(map(16000 * PAGE)), puts("done");
#define CASE(name) for (int i = 0; i < 3 && !strcmp(arguments[1], #name); i++) name(SIZES[i]), printf(i == 2 ? "done\n" : "");
    CASE(holes) CASE(freed_addresses) CASE(file_in_a_reservation) CASE(small_reservations) CASE(growth_without_a_start) CASE(locked_growth)
}
