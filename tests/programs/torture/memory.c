// Loads, stores and copies, where lines meet and where threads meet.
#include "torture.h"

#include <sched.h>

#define SHARE (12 * MIB)

static uint8_t *shared;

// Each thread moves one range back and forth in its share, by a few bytes and by megabytes.
static void move_overlapping(size_t thread) {
    uint64_t random = thread;
    uint8_t *share = shared + thread * SHARE;
    size_t at = MIB, bytes = SHARE - 3 * MIB - 5;
    fill(share + at, bytes, thread);
    for (int round = 0; round < 6; round++) {
        size_t to = round % 2 ? at ^ (1 + next_random(&random) % 63) : next_random(&random) % (3 * MIB);
        memmove(share + to, share + at, bytes);
        at = to;
    }
    CHECK(is_filled(share + at, bytes, thread));
}

CASE(overlapping_copies) {
    shared = allocate(thread_count * SHARE);
    under_pressure(move_overlapping);
}

#define BOUNDARIES 96

typedef uint64_t Wide __attribute__((vector_size(32), aligned(1)));

// The boundaries of lines, and one of a page inside each.
static uint8_t *boundary(size_t index) { return shared + (index / 2 + 1) * LINE + index % 2 * 37 * PAGE; }

static void straddle(size_t thread) {
    for (uint64_t round = 0; round < 8; round++) {
        for (size_t i = thread; i < BOUNDARIES; i += thread_count) {
            volatile Wide *wide = (volatile Wide *)(boundary(i) - 1 - i % 31);
            Wide seen = *wide;
            for (int lane = 0; lane < 4; lane++) CHECK(seen[lane] == (round ? mix(round * BOUNDARIES + i) + lane : 0));
            *wide = mix((round + 1) * BOUNDARIES + i) + (Wide){0, 1, 2, 3};
        }
    }
}

CASE(straddling_accesses) {
    CHECK(!posix_memalign((void **)&shared, LINE, (BOUNDARIES / 2 + 2) * LINE));
    for (size_t i = 0; i < BOUNDARIES; i++) memset(boundary(i) - 32, 0, 64);
    under_pressure(straddle);
}

#define PATCHES 512
#define PATCH_STRIDE (61 * PAGE - 24)
#define PATCH_BYTES 256
#define PATCH_ROUNDS 6

static void write_own_bytes(size_t thread) {
    for (uint8_t round = 0; round < PATCH_ROUNDS; round++) {
        for (size_t step = 0; step < PATCHES; step++) {
            volatile uint8_t *patch = shared + (thread % 2 ? step : PATCHES - 1 - step) * PATCH_STRIDE;
            for (size_t at = thread; at < PATCH_BYTES; at += thread_count) CHECK(patch[at]++ == round);
        }
    }
}

CASE(neighbouring_bytes) {
    CHECK(shared = calloc(PATCHES, PATCH_STRIDE));
    under_pressure(write_own_bytes);
    evict_all();
    for (size_t patch = 0; patch < PATCHES; patch++)
        for (size_t at = 0; at <= PATCH_BYTES; at++)
            CHECK(shared[patch * PATCH_STRIDE + at] == (at < PATCH_BYTES ? PATCH_ROUNDS : 0));
}

typedef struct Node {
    struct Node *left, *right;
    uint8_t *payload;
    size_t payload_bytes;
    uint64_t seed;
} Node;

static Node *roots[64];

static Node *grow(int depth, uint64_t seed) {
    if (!depth) return NULL;
    Node *node = allocate(sizeof *node);
    node->seed = seed;
    node->payload_bytes = mix(seed) % 1500;
    fill(node->payload = allocate(node->payload_bytes + 1), node->payload_bytes, seed);
    node->left = grow(depth - 1, 2 * seed);
    node->right = grow(depth - 1, 2 * seed + 1);
    return node;
}

static size_t fell(Node *node, uint64_t seed) {
    if (!node) return 0;
    CHECK(node->seed == seed && is_filled(node->payload, node->payload_bytes, seed));
    size_t count = 1 + fell(node->left, 2 * seed) + fell(node->right, 2 * seed + 1);
    free(node->payload);
    free(node);
    return count;
}

static void grow_own_tree(size_t thread) { roots[thread] = grow(14, 64 + thread); }

static void fell_next_tree(size_t thread) {
    size_t next = (thread + 1) % thread_count;
    CHECK(fell(roots[next], 64 + next) == (1 << 14) - 1);
}

CASE(pointers_in_far_memory) {
    in_parallel(grow_own_tree);
    evict_all();
    in_parallel(fell_next_tree);
}

#define ACCOUNTS 200
#define TRANSFERS 600

typedef struct {
    pthread_mutex_t lock;
    pthread_cond_t turn_changed;
    size_t turn;
    int64_t balance;
    atomic_size_t visits;
    char padding[500 * KIB];
} Account;

static Account *accounts;

static void transfer(size_t thread) {
    uint64_t random = thread;
    for (int i = 0; i < TRANSFERS; i++) {
        size_t low = next_random(&random) % (i % 2 ? 3 : ACCOUNTS - 1);
        Account *from = &accounts[low], *to = from + 1 + next_random(&random) % (ACCOUNTS - 1 - low);
        CHECK(!pthread_mutex_lock(&from->lock) && !pthread_mutex_lock(&to->lock));
        from->balance -= i;
        if (i % 50 == 0) sched_yield();
        to->balance += i;
        CHECK(!pthread_mutex_unlock(&to->lock) && !pthread_mutex_unlock(&from->lock));
        accounts[next_random(&random) % ACCOUNTS].visits++;
    }
    // The threads sleep on a far futex, which is evicted under them, and wake each other in turn.
    Account *baton = &accounts[ACCOUNTS / 2];
    CHECK(!pthread_mutex_lock(&baton->lock));
    while (baton->turn != thread) CHECK(!pthread_cond_wait(&baton->turn_changed, &baton->lock));
    if (thread == 0) evict_all();
    baton->turn++;
    CHECK(!pthread_cond_broadcast(&baton->turn_changed) && !pthread_mutex_unlock(&baton->lock));
}

CASE(locks_and_atomics) {
    CHECK(accounts = calloc(ACCOUNTS, sizeof *accounts));
    under_pressure(transfer);
    int64_t balance = 0;
    size_t visits = 0;
    for (size_t i = 0; i < ACCOUNTS; i++) balance += accounts[i].balance, visits += accounts[i].visits;
    CHECK(balance == 0 && visits == thread_count * TRANSFERS);
}
