/* The start of every generated C program. prelude.rs has the same names. */
#include <pthread.h>
#include <sched.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

typedef uint8_t u8;
typedef uint16_t u16;
typedef uint32_t u32;
typedef uint64_t u64;
typedef unsigned __int128 u128;

void start(void), evict(void), lock(void), unlock(void), meet(void), jump_out(void), digest_counters(void);
void make(u64, u64, u64), relocate(u64), bind_view(u64, u64), digest(u64), poke(u8 *, u64, u64);
void run(u64, u64 (*)(u64, void **, u64), u64);
u64 peek(const u8 *, u64);

static u64 mix(u64 x) { return (x ^ x >> 31) * 0xd6e8feb86659fd93 >> 11; }
static u64 below(u64 x, u64 limit) { return (u128)x * limit >> 64; }
static void copy(u8 *to, u8 *from, u64 bytes) { memmove(to, from, bytes); }
static void set(u8 *to, u64 value, u64 bytes) { memset(to, value, bytes); }
static u64 differs(u8 *left, u8 *right, u64 bytes) { return memcmp(left, right, bytes) != 0; }
static u64 load_word(u8 *from) { u64 word; return memcpy(&word, from, 8), word; }
static void store_word(u8 *to, u64 word) { memcpy(to, &word, 8); }
static u8 *pointer(u64 address) { return (u8 *)address; }
static u64 order_of(int sign) { return sign == 0 ? 1 : sign < 0 ? 7 : 4; }
static u64 order_of_texts(u8 *left, u8 *right) { return order_of(strcmp((char *)left, (char *)right)); }
static u64 order_of_starts(u8 *left, u8 *right, u64 bytes) { return order_of(strncmp((char *)left, (char *)right, bytes)); }
static u64 text_length(u8 *text) { return strlen((char *)text); }
static void bail(void) { jump_out(); }

/* Synchronisation that the pass can see into. */
static u64 spin_word, arrivals[64];

static void spin_lock(void) {
    for (u64 tries = 1; __atomic_exchange_n(&spin_word, 1, __ATOMIC_ACQUIRE); tries++)
        if (tries % 64 == 0) sched_yield();
}

static void spin_unlock(void) { __atomic_store_n(&spin_word, 0, __ATOMIC_RELEASE); }

static void spin_meet(u64 phase, u64 expected) {
    __atomic_fetch_add(&arrivals[phase], 1, __ATOMIC_RELEASE);
    for (u64 tries = 1; __atomic_load_n(&arrivals[phase], __ATOMIC_ACQUIRE) < expected; tries++)
        if (tries % 64 == 0) sched_yield();
}

/* ThreadSanitizer does not model fences, so for it the atomics beside them carry their order. */
#if __has_feature(thread_sanitizer)
enum { AFTER_FENCE = __ATOMIC_RELEASE, BEFORE_FENCE = __ATOMIC_ACQUIRE };
#else
enum { AFTER_FENCE = __ATOMIC_RELAXED, BEFORE_FENCE = __ATOMIC_RELAXED };
#endif

static void fenced_meet(u64 phase, u64 expected) {
    __atomic_thread_fence(__ATOMIC_RELEASE);
    __atomic_fetch_add(&arrivals[phase], 1, AFTER_FENCE);
    for (u64 tries = 1; __atomic_load_n(&arrivals[phase], BEFORE_FENCE) < expected; tries++)
        if (tries % 64 == 0) sched_yield();
    __atomic_thread_fence(__ATOMIC_ACQUIRE);
}

/* Each thread raises a flag of its own, in far memory, with a relaxed store that must not wait in a buffer. */
extern u64 *flags;

static void flag_meet(u64 phase, u64 thread, u64 threads, u64 round) {
    __atomic_thread_fence(__ATOMIC_RELEASE);
    __atomic_store_n(&flags[phase * 4096 + thread], round + 1, AFTER_FENCE);
    for (u64 other = 0; other < threads; other++)
        for (u64 tries = 1; __atomic_load_n(&flags[phase * 4096 + other], __ATOMIC_ACQUIRE) <= round; tries++)
            if (tries % 64 == 0) sched_yield();
}

/* A thread's own containers, which grow and move in the middle of loops. */
struct entry { u64 key, value; };
struct node { struct node *next; u64 value; };
struct own { u64 *log, length, capacity; struct entry *table; u64 used, slots; struct node *list; };

static struct own open_own(u64 length) {
    return (struct own){calloc(length, 8), length, length, calloc(16, sizeof(struct entry)), 0, 16, NULL};
}

static void append(struct own *own, u64 value) {
    if (own->length == own->capacity) own->log = realloc(own->log, (own->capacity += own->capacity / 2 + 1) * 8);
    own->log[own->length++] = value;
}

static u64 recall(struct own *own, u64 at) { return own->log[at % own->length]; }

static struct entry *slot_of(struct entry *table, u64 slots, u64 key) {
    u64 at = mix(key) & (slots - 1);
    while (table[at].key && table[at].key != key) at = (at + 1) & (slots - 1);
    return &table[at];
}

static u64 tally(struct own *own, u64 key, u64 value) {
    if (own->used * 2 > own->slots) {
        struct entry *table = calloc(own->slots * 4, sizeof *table);
        for (u64 at = 0; at < own->slots; at++)
            if (own->table[at].key) *slot_of(table, own->slots * 4, own->table[at].key) = own->table[at];
        free(own->table);
        own->table = table, own->slots *= 4;
    }
    struct entry *entry = slot_of(own->table, own->slots, key + 1);
    own->used += !entry->key;
    entry->key = key + 1;
    return entry->value += value;
}

static void stack(struct own *own, u64 value) {
    struct node *node = malloc(sizeof *node);
    *node = (struct node){own->list, value};
    own->list = node;
}

static u64 unstack(struct own *own) {
    if (!own->list) return 0;
    struct node node = *own->list;
    free(own->list);
    own->list = node.next;
    return node.value;
}

static u64 close_own(struct own *own) {
    u64 sum = peek((u8 *)own->log, own->length * 8);
    while (own->list) sum = sum * 3 + unstack(own);
    free(own->log);
    free(own->table);
    return sum + own->used;
}

/* A long list in no order, which is summed, turned round, and freed. */
static inline __attribute__((always_inline)) u64 wander(u64 count, u64 seed) {
    struct node **nodes = malloc(count * sizeof *nodes), *first = NULL, *turned = NULL;
    for (u64 at = 0; at < count; at++) {
        u64 other = mix(seed + at) % (at + 1);
        nodes[at] = malloc(sizeof **nodes);
        struct node *node = nodes[at];
        nodes[at] = nodes[other], nodes[other] = node;
    }
    for (u64 at = 0; at < count; at++) *nodes[at] = (struct node){first, mix(at + 1)}, first = nodes[at];
    u64 sum = 0;
    evict();
    for (struct node *node = first; node; node = node->next) sum = sum * 3 + nodes[node->value % count]->value;
    for (struct node *next; first; first = next) next = first->next, *first = (struct node){turned, first->value ^ sum++}, turned = first;
    evict();
    for (struct node *next; turned; turned = next) next = turned->next, sum = sum * 5 + turned->value, free(turned);
    free(nodes);
    return sum;
}

/* Counters that all threads add to, each beside its own mutex. `digest_counters` prints them. */
struct counter { pthread_mutex_t mutex; u64 count, unused; };
extern struct counter *counters;

static void count_under_locks(u64 count, u64 seed) {
    for (u64 at = 0; at < count; at++) {
        struct counter *counter = &counters[mix(seed + at) % (at % 4 ? 50000 : 3)];
        pthread_mutex_lock(&counter->mutex);
        counter->count += at;
        pthread_mutex_unlock(&counter->mutex);
    }
}


/* Keys of the rows in `hazards.c`. None has an effect on a harmless row. */
extern volatile u8 harmless[];
void watch(u64), make_hazards(u64), await_flag(u64 (*)(u64, void **, u64), u64);
u64 harmful_rows(u64);

static int is_harmless(u64 row) { return harmless[row]; }
static double real(u64 bits) { return __builtin_bit_cast(double, bits); }
static u64 real_quotient(u64 row) { return __builtin_bit_cast(u64, 1024 / real(row)); }
static u64 long_real_quotient(u64 row) { return __builtin_bit_cast(u64, (double)(1024 / (long double)real(row) * 3)); }
static u64 real_remainder(u64 row) { return __builtin_bit_cast(u64, __builtin_elementwise_fmod(1003.0, real(row))); }
static u64 quotient(u64 row) { return INT64_MIN / (int64_t)row + 1003 % row; }
static u64 follow(u64 row) { return load_word(pointer(row)); }

static u64 collatz_steps(u64 row) {
    u64 steps = 0;
    for (; row != 1; steps++) row = row % 2 ? 3 * row + 1 : row / 2;
    return steps;
}

/* The ways out of a loop that `exits.c` offers; C alone has them. A volatile byte may alias any store, so no compiler
 * moves one past it. */
extern volatile u8 *trap, stalled[];
extern u8 may_stall;
void leave(void), note_unwinding(void **), run_and_leave(u64, u64 (*)(u64, void **, u64), u64, u64);

static u64 touch_trap(void) { return *trap; }

static void stall(u64 thread) {
    volatile u8 *volatile flag = &stalled[thread];
    /* The first load keeps the loop's stores before the flag. */
    for (*flag = *flag + may_stall; *flag;) {}
}
