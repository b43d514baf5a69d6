// Programs whose traffic and resident size can be foretold. usage: footprint CASE AMOUNT
#include <errno.h>
#include <errno.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

#if __has_include(<farside.h>)
#include <farside.h>
#else
static int farside_sync(void) { return 0; }
#endif

#define MIB ((size_t)1 << 20)

static void *checked(void *memory) {
    void *volatile opaque = memory;
    if (!opaque) abort();
    return opaque;
}

static uint64_t sum(const volatile uint64_t *words, size_t bytes) {
    uint64_t total = 0;
    for (size_t i = 0; i < bytes / sizeof *words; i += 64) total += words[i];
    return total;
}

typedef struct Node {
    struct Node *next;
    uint64_t value;
} Node;

static uint64_t small_blocks(size_t count) {
    Node *list = NULL;
    for (size_t i = 0; i < count; i++) {
        Node *node = checked(malloc(sizeof *node));
        *node = (Node){list, i};
        list = node;
    }
    uint64_t total = 0;
    for (Node *next; list; list = next) {
        total += list->value;
        next = list->next;
        free(list);
    }
    return total;
}

static char globals[64 * MIB];

// Leaves a free slot in every page of many small blocks, takes those slots again, and returns how many blocks came twice.
// Its globals take so much of a small budget that a modest heap's bitmaps do not fit beside them.
static uint64_t scattered_frees(size_t mib) {
    memset(checked(globals), 1, 22 * MIB);
    size_t count = mib * MIB / 4096;
    void **chosen = checked(malloc(count * sizeof *chosen));
    for (size_t i = 0; i < count * 256; i++) {
        void *block = checked(malloc(16));
        if (i % 256 == 0) chosen[i / 256] = block;
    }
    for (size_t i = 0; i < count; i++) free(chosen[i]);
    for (size_t i = 0; i < count; i++) chosen[i] = checked(malloc(16));
    uint64_t twice = 0;
    for (size_t i = 0; i < count; i += 4096)
        for (size_t j = 0; j < count; j++) twice += i != j && chosen[i] == chosen[j];
    for (size_t i = 0; i < count; i++) free(chosen[i]);
    return twice;
}

// Touches one page of every 2 MiB, over and over, so that each page needs a page table of its own.
static uint64_t scattered_pages(size_t mib) {
    volatile char *bytes = checked(calloc(mib, MIB));
    uint64_t total = 0;
    for (size_t round = 0; round < 6; round++)
        for (size_t i = 0, count = mib / 2; i < count; i++)
            total += ++bytes[i * 1009 % count * 2 * MIB + (round % 3 * 37 + 20) * 4096];
    return total;
}

// Counts the refusals of a new block and of a growing one.
static uint64_t refused(size_t mib) {
    void *volatile block = malloc(mib * MIB);
    uint64_t count = !block && *(volatile int *)&errno == ENOMEM;
    block = realloc(checked(malloc(8 * MIB)), mib * MIB);
    return count + (!block && *(volatile int *)&errno == ENOMEM);
}

// Fills a global array, and waits for the end of its input.
static uint64_t large_globals(size_t mib) {
    memset(checked(globals), 1, mib * MIB);
    return getchar() == EOF;
}

// Half is one large block, and half is many middling ones.
static uint64_t never_written(size_t mib) {
    uint64_t total = sum(checked(calloc(mib / 2, MIB)), mib / 2 * MIB);
    for (size_t i = 0; i < mib; i++) total += sum(checked(calloc(1, MIB / 2)), MIB / 2);
    return total;
}

// Fills as much as fits locally, in blocks of each kind, frees it, and goes on.
static uint64_t short_lived(size_t mib) {
    static void *blocks[8 * MIB / 1024];
    for (size_t round = 0; round < mib / 8; round++) {
        size_t bytes = (size_t[]){1024, 256 << 10, 8 * MIB}[round % 3], count = 8 * MIB / bytes;
        for (size_t i = 0; i < count; i++) blocks[i] = checked(memset(checked(malloc(bytes)), 1, bytes));
        for (size_t i = 0; i < count; i++) free(blocks[i]);
    }
    return 0;
}

// Each growth is blocked by a newer neighbour, and nothing is ever read.
static uint64_t growing(size_t mib) {
    char *vector = NULL;
    for (size_t old = 0, bytes = 8 * MIB; bytes <= mib * MIB; old = bytes, bytes *= 2) {
        vector = checked(realloc(vector, bytes));
        memset(vector + old, 1, bytes - old);
        checked(malloc(8 * MIB));
    }
    return vector[0];
}

static uint64_t synced(size_t mib) {
    checked(memset(checked(malloc(mib * MIB)), 1, mib * MIB));
    return farside_sync();
}

// These come from the local pool. The second sync has nothing to send.
static uint64_t synced_small_blocks(size_t mib) {
    for (size_t i = 0; i < mib; i++) checked(memset(checked(malloc(MIB)), 1, MIB));
    return farside_sync() || farside_sync();
}

static uint64_t synced_tiny_blocks(size_t kib) {
    for (size_t i = 0; i < kib; i++) checked(memset(checked(malloc(1024)), 1, 1024));
    return farside_sync();
}

// Takes all that it is given, in ever smaller blocks, of which some come from the pool. Then it syncs, and prints how many MiB it has.
static uint64_t synced_when_full(size_t largest_mib) {
    size_t total = 0;
    for (size_t bytes = largest_mib * MIB; bytes >= 1024; bytes /= 4)
        for (void *block; (block = malloc(bytes)); total += bytes) checked(memset(block, 1, bytes));
    if (farside_sync()) abort();
    return total / MIB;
}

// Has so much in the pool twice, and as much in one far block in between.
static uint64_t synced_around_a_block(size_t mib) {
    size_t count = mib << 10;
    void **blocks = checked(malloc(count * sizeof *blocks));
    for (int round = 0; round < 2; round++) {
        for (size_t i = 0; i < count; i++) blocks[i] = memset(checked(malloc(1024)), 1, 1024);
        if (farside_sync()) abort();
        for (size_t i = 0; i < count; i++) free(blocks[i]);
        void *volatile block = malloc(mib * MIB);
        free(checked(block));
    }
    return 0;
}

// Its whole heap is in the pool. Prints the error of its sync.
static uint64_t synced_without_room(size_t mib) { return synced_tiny_blocks(mib << 10) ? errno : 0; }

// The same, after the end of its input.
static uint64_t synced_later(size_t mib) {
    puts("started"), fflush(stdout);
    while (getchar() != EOF) {}
    return synced_without_room(mib);
}

// A locked page keeps its 2 MiB local.
static uint64_t synced_with_locked_pages(size_t mib) {
    char *block = checked(malloc(mib * MIB));
    for (size_t i = 0; i < mib; i += 2)
        if (mlock(block + i * MIB, 1)) abort();
    checked(memset(block, 1, mib * MIB));
    return farside_sync();
}

// Frees all, and waits for the end of its input.
static uint64_t giving_back(size_t mib) {
    void **blocks = checked(calloc(mib, sizeof *blocks));
    for (size_t i = 0; i < mib; i++) blocks[i] = checked(malloc(MIB));
    fputs("allocated\n", stderr);
    getchar();
    for (size_t i = 0; i < mib; i++) free(blocks[i]);
    fputs("freed\n", stderr);
    return getchar() == EOF;
}

// Writes, waits for a line of input, and reads back.
static uint64_t reading_later(size_t mib) {
    // Left to getchar, this allocation might come when the lenders are gone already, and wait for two of them.
    setvbuf(stdin, checked(malloc(BUFSIZ)), _IOFBF, BUFSIZ);
    void *data = checked(memset(checked(malloc(mib * MIB)), 1, mib * MIB));
    if (farside_sync()) abort();
    fputs("written\n", stderr);
    getchar();
    return sum(data, mib * MIB);
}

#define PART_BYTES (64 * MIB)

static void *scan_for_ever(void *part) {
    for (;;) sum(part, PART_BYTES);
}

static void *write_for_ever(void *part) {
    for (int value = 2;; value++) checked(memset(part, value | 1, PART_BYTES));
}

// A thread for each 64 MiB works until the end of its input.
static uint64_t sweeping(size_t mib, void *(*work)(void *)) {
    char *data = checked(memset(checked(malloc(mib * MIB)), 1, mib * MIB));
    for (size_t i = 0; i < mib * MIB / PART_BYTES; i++) pthread_create(&(pthread_t){0}, NULL, work, data + i * PART_BYTES);
    fputs("scanning\n", stderr);
    return getchar() == EOF;
}

static uint64_t scanning(size_t mib) { return sweeping(mib, scan_for_ever); }
static uint64_t writing(size_t mib) { return sweeping(mib, write_for_ever); }

int main(int argc, char **argv) {
#define CASE(name) {#name, name}
    static const struct {
        const char *name;
        uint64_t (*run)(size_t amount);
    } cases[] = {CASE(small_blocks), CASE(never_written), CASE(short_lived),  CASE(growing),
                 CASE(synced),       CASE(giving_back),   CASE(reading_later),
                 CASE(scattered_frees), CASE(scattered_pages), CASE(large_globals), CASE(refused),
                 CASE(scanning), CASE(writing), CASE(synced_small_blocks), CASE(synced_with_locked_pages),
                 CASE(synced_tiny_blocks), CASE(synced_when_full), CASE(synced_without_room), CASE(synced_later),
                 CASE(synced_around_a_block)};
    for (size_t i = 0; argc == 3 && i < sizeof cases / sizeof *cases; i++)
        if (!strcmp(argv[1], cases[i].name)) return printf("%lu\n", cases[i].run(strtoul(argv[2], NULL, 10))) < 0;
    return 2;
}
