// Moves memory that MADV_DONTFORK withholds from children, in the way that the argument names. No child may find its bytes.
#define _GNU_SOURCE
#include "positions.h"
#include <malloc.h>
#include <pthread.h>

enum { SECRET = 7, RW = PROT_READ | PROT_WRITE, TO = MREMAP_MAYMOVE | MREMAP_FIXED };

// The byte, or -1 if it cannot be read.
static int peek(char *address) {
    int ends[2];
    char byte;
    CHECK(!pipe(ends));
    int found = write(ends[1], address, 1) == 1 && read(ends[0], &byte, 1) == 1 ? byte : -1;
    close(ends[0]), close(ends[1]);
    return found;
}

static int seen_by_a_child(char *address) {
    int status;
    if (!fork()) _exit(peek(address) == SECRET);
    return CHECK(wait(&status) > 0 && WIFEXITED(status)), WEXITSTATUS(status);
}

static char *secret(size_t bytes) {
    char *start = memset(map(bytes), SECRET, bytes);
    return CHECK(!madvise(start, bytes, MADV_DONTFORK)), start;
}

// A small mapping is local, and a large one far.
static void small_into_large(void) {
    char *target = map(16 * MIB) + MIB;
    CHECK(mremap(secret(PAGE), PAGE, 2 * PAGE, TO, target) == target);
    target[PAGE] = SECRET;
    CHECK(*target == SECRET && !seen_by_a_child(target) && !seen_by_a_child(target + PAGE));
}

static void inherited_file_into_own(void) {
    int file = memfd_create("secret", 0), status;
    char *shared = map(16 * MIB);
    CHECK(!ftruncate(file, PAGE) && mmap(shared, PAGE, RW, MAP_SHARED | MAP_FIXED, file, 0) == shared);
    *shared = SECRET;
    crowd();
    if (fork()) return CHECK(wait(&status) > 0 && !status);
    char *target = memset(map(16 * MIB), 1, 16 * MIB);
    CHECK(!madvise(shared, PAGE, MADV_DONTFORK) && mremap(shared, PAGE, PAGE, TO, target) == target);
    _exit(*target != SECRET || seen_by_a_child(target));
}

// What is not withheld must still reach a child.
static void file_out_of_large(void) {
    int file = memfd_create("table", 0);
    char *table = map(16 * MIB), *target = map(PAGE);
    CHECK(!ftruncate(file, PAGE) && mmap(table, PAGE, RW, MAP_SHARED | MAP_FIXED, file, 0) == table);
    *table = SECRET;
    CHECK(seen_by_a_child(table) && mremap(table, PAGE, PAGE, TO, target) == target && seen_by_a_child(target));
}

// All of the block's pages get the advice, so glibc's `realloc` carries it along by `mremap`.
static char *withhold(char *block, size_t bytes) {
    char *first_page = (char *)((long)block & -PAGE);
    CHECK(!madvise(first_page, block + malloc_usable_size(block) - first_page, MADV_DONTFORK));
    return memset(block, SECRET, bytes);
}

static char *secret_block(size_t bytes) { return withhold(malloc(bytes), bytes); }

static void realloc_of_each_size(void) {
    CHECK(mallopt(M_MMAP_THRESHOLD, 128 << 10));
    char *block = secret_block(MIB / 4);
    for (size_t bytes = MIB / 2; bytes < 200 * MIB; bytes *= 4) CHECK((block = realloc(block, bytes)) && *block == SECRET && !seen_by_a_child(block));
    CHECK((block = realloc(block, 100)) && *block == SECRET && !seen_by_a_child(block));
    free(block);
    for (size_t bytes = 100; bytes < 4 * MIB; bytes *= 2) CHECK(seen_by_a_child(memset(malloc(bytes), SECRET, bytes)));
}

// Such a child's new blocks are glibc's, with or without a mapping of their own.
static void realloc_in_a_small_child(void) {
    int status;
    crowd();
    CHECK(mallopt(M_MMAP_THRESHOLD, 128 << 10));
    char *blocks[] = {malloc(MIB / 4), malloc(MIB / 4), malloc(MIB / 4)};
    if (fork()) return CHECK(wait(&status) > 0 && !status);
    for (int index = 0; index < 3; index++) {
        char *block = realloc(withhold(blocks[index], MIB / 4), index == 2 ? 100 : MIB / 2);
        CHECK(block && *block == SECRET && !seen_by_a_child(block));
        free(block);
        CHECK(seen_by_a_child(memset(malloc(MIB / 2), SECRET, MIB / 2)) && seen_by_a_child(memset(malloc(100), SECRET, 100)));
        CHECK(mallopt(M_MMAP_THRESHOLD, 4 * MIB));
    }
    _exit(0);
}

static char *volatile lowest, *volatile highest;

static void *keep_reallocating(void *unused) {
    for (;;) {
        char *block = secret_block(4 * MIB), *volatile neighbour = malloc(4 * MIB);
        block = realloc(block, 16 * MIB);
        if (!lowest || block < lowest) lowest = block;
        if (block > highest) highest = block;
        free(block), free(neighbour);
    }
}

static void realloc_beside_forks(void) {
    int status;
    CHECK(mallopt(M_MMAP_THRESHOLD, MIB) && !pthread_create(&(pthread_t){0}, NULL, keep_reallocating, NULL));
    while (!highest) usleep(1000);
    for (int round = 0; round < 100; round++) {
        if (!fork()) {
            for (char *at = lowest; at <= highest && at < lowest + 256 * MIB; at += 2 * MIB) CHECK(peek(at) != SECRET);
            _exit(0);
        }
        CHECK(wait(&status) > 0 && !status);
    }
}

int main(int count, char **arguments) {
#define CASE(name) if (!strcmp(arguments[1], #name)) name(), puts("done");
    CASE(small_into_large) CASE(inherited_file_into_own) CASE(file_out_of_large) CASE(realloc_of_each_size) CASE(realloc_beside_forks)
    CASE(realloc_in_a_small_child)
    fflush(stdout), _exit(0);
}
