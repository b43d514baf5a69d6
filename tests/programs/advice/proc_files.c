// Reads, writes and asks about memory that has been evicted, through /proc/self, by every route.
#define _GNU_SOURCE
#include "positions.h"
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <sys/syscall.h>
#include <sys/uio.h>

enum { ROUTES = 9, BYTES = 20 * MIB, PAGES = BYTES / PAGE, PIECE = 3 * PAGE };

static long bare(long number, long first, long second, long third, long fourth) {
    register long r10 __asm__("r10") = fourth, r8 __asm__("r8") = 0;
    __asm__ volatile("syscall" : "+a"(number) : "D"(first), "S"(second), "d"(third), "r"(r10), "r"(r8) : "rcx", "r11", "memory");
    return number;
}

static long transfer(int route, const char *path, int writes, void *buffer, long bytes, long at) {
    FILE *stream = route == 5 ? fdopen(open(path, writes ? O_RDWR : O_RDONLY), writes ? "r+" : "r") : fopen(path, writes ? "r+" : "r");
    int file = fileno(stream);
    struct iovec parts[] = {{buffer, 8}, {(char *)buffer + 8, bytes - 8}};
    long done = -1;
    if (route == 0) done = writes ? pwrite(file, buffer, bytes, at) : pread(file, buffer, bytes, at);
    if (route == 1 && lseek(file, at, SEEK_SET) == at) {
        done = writes ? write(file, buffer, bytes) : read(file, buffer, bytes);
        CHECK(lseek(file, 0, SEEK_CUR) == at + bytes);
    }
    if (route == 2) done = (writes ? pwritev : preadv)(file, parts, 2, at);
    if ((route == 3 || route == 5) && !fseek(stream, at, SEEK_SET)) done = writes ? fwrite(buffer, 1, bytes, stream) : fread(buffer, 1, bytes, stream);
    if (route == 4) done = syscall(writes ? SYS_pwrite64 : SYS_pread64, file, buffer, bytes, at);
    if (route == 6 && syscall(SYS_lseek, file, at, SEEK_SET) == at) done = syscall(writes ? SYS_write : SYS_read, file, buffer, bytes);
    if (route == 7 && syscall(SYS_lseek, file, at, SEEK_SET) == at) done = syscall(writes ? SYS_writev : SYS_readv, file, parts, 2);
    if (route == 8) done = writes ? pwritev(file, parts, 2, at) : syscall(SYS_preadv, file, parts, 2, at, 0L);
    if (route == ROUTES) done = bare(SYS_pread64, file, (long)buffer, bytes, at);
    if (route == ROUTES + 1) done = bare(SYS_preadv, file, (long)parts, 2, at);
    // A job refuses this seek.
    if (route == ROUTES + 2) done = bare(bare(SYS_lseek, file, at, SEEK_SET, 0) == at ? SYS_read : SYS_pread64, file, (long)buffer, bytes, at);
    CHECK(!fclose(stream));
    return done;
}

static volatile int is_crowded;
static void *keep_crowding(void *unused) { return crowd(), crowd(), is_crowded = 1, unused; }

int main(void) {
    static char piece[PIECE], back[PIECE + 1];
    static uint64_t entries[PAGES];
    become("worker");
    int protections[] = {PROT_READ | PROT_WRITE, PROT_READ | PROT_EXEC, PROT_READ, PROT_NONE};
    char *areas[4], *arena = memset(map(BYTES), 7, BYTES);
    for (int i = 0; i < 4; i++) CHECK(!mprotect(areas[i] = i == 1 ? map(BYTES) : memset(map(BYTES), 7, BYTES), BYTES, protections[i]));
    become("child");

    crowd();
    for (int route = 0; route < ROUTES + 3; route++) {
        CHECK(transfer(route, "/proc/self/pagemap", 0, entries, sizeof entries, (long)arena / PAGE * 8) == sizeof entries);
        for (int page = 0; page < PAGES; page++) CHECK(entries[page] >> 62);
    }

    int status;
    snprintf(piece, PIECE, "/proc/%d/pagemap", getpid());
    if (!fork()) {
        CHECK(transfer(0, piece, 0, entries, sizeof entries, (long)arena / PAGE * 8) == sizeof entries);
        for (int page = 0; page < PAGES; page++) CHECK(entries[page] >> 62);
        _exit(0);
    }
    CHECK(wait(&status) > 0 && !status);

    // A kernel may be set to honour protections there.
    char *probe = mmap(NULL, PAGE, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    int count = transfer(0, "/proc/self/mem", 1, piece, 8, (long)probe) == 8 ? 4 : 1;
    for (int writes = 1; writes >= 0; writes--, crowd())
        for (int i = 0; i < count; i++)
            for (int route = 0; route < ROUTES; route++) {
                char *at = areas[i] + (route + 1) * 2 * MIB - PAGE - 5;
                memset(piece, 10 + route, PIECE);
                CHECK(transfer(route, "/proc/self/mem", writes, writes ? piece : back, PIECE + !writes, (long)at) == PIECE + !writes);
                if (!writes) CHECK(!memcmp(back, piece, PIECE) && back[PIECE] == (i == 1 ? 0 : 7) && (i == 3 || !memcmp(at, piece, PIECE)));
            }

    // No store is lost to an eviction.
    pthread_t other;
    int memory = open("/proc/self/mem", O_RDWR);
    long stores = 0, *words = (long *)areas[count / 2];
    pthread_create(&other, NULL, keep_crowding, NULL);
    for (; !is_crowded && stores < BYTES / 64; stores++) CHECK(pwrite(memory, &stores, 8, (long)&words[8 * stores]) == 8);
    pthread_join(other, NULL);
    while (stores--) CHECK(words[8 * stores] == stores);
    CHECK(pread(memory, probe, 8, (long)arena) == -1 && errno == EFAULT);
    CHECK(!munmap(arena + PAGE, PAGE) && pread(memory, back, PIECE, (long)arena) == PAGE);
    puts("done");
}
