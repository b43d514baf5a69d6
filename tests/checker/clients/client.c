// The checker's C client: four threads that carry out rounds of operations on heap tables and say what they saw.
// It judges nothing itself. The operations and the line format are described in ../README.md.

#define _GNU_SOURCE
#include <errno.h>
#include <farside.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>

enum { THREADS = 4, TABLES = 256, FIELDS = 8, BLOCK_ROWS = 4096, PICK_SPACING = 64, MAX_BLOCKS = 1024 };
enum { MAX_OPERATIONS = 256, TALLIES = 1 << 18, LOCK_BATCH = 256, PIECE_ROWS = 256 };
enum { STRIPES = 64, GROUPS = 256, CURSORS = 512, BATCH = 256, TURN = 4 * BATCH, INDEX_ROWS = 16 * BLOCK_ROWS };

static const uint64_t GOLDEN = 0x9e3779b97f4a7c15;
// Cells are scrambled by the first of these, and unscrambled by the second. Plain cells are small numbers, which compress.
#ifdef PLAIN_CELLS
static const uint64_t ODD = 1, INVERSE = 1;
#else
static const uint64_t ODD = GOLDEN, INVERSE = 0xf1de83e19937733d;
#endif

typedef struct { uint64_t field[FIELDS]; } Row;
typedef struct Node { struct Node *next; uint64_t word[3]; } Node;
typedef struct { uint64_t count, sum, bad; } Answer;
typedef struct { uint32_t *picks, *tallies; Node *list; int sockets[2]; unsigned index; } Worker;
typedef struct { uint64_t row, word; } Member;
typedef struct { Member *members; size_t length; } Group;

// What an operation works on, passed by value so that its loops see plain invariants.
typedef struct { Row *rows; size_t begin, end, field; uint64_t version, key; } Span;

typedef struct { unsigned id, thread, table; char name[16]; size_t first, blocks, field; uint64_t version; } Operation;

static Row *tables[TABLES];
static Operation operations[MAX_OPERATIONS];
static size_t operation_count;
static uint64_t job_key;
static pthread_barrier_t barrier, batch_barrier;
static pthread_mutex_t stripe_locks[STRIPES];
static pthread_mutex_t bump_lock = PTHREAD_MUTEX_INITIALIZER;

static inline uint64_t encode(Span s, size_t row, size_t field) {
    return ((uint64_t)(row * FIELDS + field) << 32 | s.version) * ODD + s.key;
}

static inline void see(Answer *answer, Span s, size_t row, size_t field, uint64_t word) {
    uint64_t plain = (word - s.key) * INVERSE;
    answer->count++;
    answer->sum += (uint32_t)plain;
    answer->bad += plain >> 32 != row * FIELDS + field;
}

static inline uint64_t mix(uint64_t x) {
    x = (x ^ x >> 31) * GOLDEN;
    return (x ^ x >> 29) * GOLDEN >> 32;
}

static inline size_t picked_row(size_t group) { return group * PICK_SPACING + mix(group) % PICK_SPACING; }

// The span's picked rows, shuffled.
static __attribute__((noinline)) size_t shuffle_picks(uint32_t *picks, Span s) {
    size_t count = (s.end - s.begin) / PICK_SPACING;
    for (size_t i = 0; i < count; i++) {
        size_t other = mix(i + (s.version << 32)) % (i + 1);
        picks[i] = picks[other];
        picks[other] = (uint32_t)picked_row(s.begin / PICK_SPACING + i);
    }
    return count;
}

#define OPERATION(name) static Answer op_##name(Span s, __attribute__((unused)) Worker *worker)

OPERATION(write) {
    for (size_t row = s.begin; row < s.end; row++)
        for (size_t field = 0; field < FIELDS; field++) s.rows[row].field[field] = encode(s, row, field);
    return (Answer){0};
}

OPERATION(read) {
    Answer answer = {0};
    for (size_t row = s.begin; row < s.end; row++)
        for (size_t field = 0; field < FIELDS; field++) see(&answer, s, row, field, s.rows[row].field[field]);
    return answer;
}

OPERATION(zeros) {
    Answer answer = {.count = (s.end - s.begin) * FIELDS};
    for (size_t row = s.begin; row < s.end; row++)
        for (size_t field = 0; field < FIELDS; field++) answer.bad += s.rows[row].field[field] != 0;
    return answer;
}

OPERATION(write_field) {
    for (size_t row = s.begin; row < s.end; row++) s.rows[row].field[s.field] = encode(s, row, s.field);
    return (Answer){0};
}

OPERATION(read_field) {
    Answer answer = {0};
    for (size_t row = s.begin; row < s.end; row++) see(&answer, s, row, s.field, s.rows[row].field[s.field]);
    return answer;
}

OPERATION(scatter) {
    uint32_t *picks = worker->picks;
    size_t count = shuffle_picks(picks, s);
    for (size_t i = 0; i < count; i++) s.rows[picks[i]].field[s.field] = encode(s, picks[i], s.field);
    return (Answer){0};
}

OPERATION(gather) {
    Answer answer = {0};
    uint32_t *picks = worker->picks;
    size_t count = shuffle_picks(picks, s);
    for (size_t i = 0; i < count; i++) see(&answer, s, picks[i], s.field, s.rows[picks[i]].field[s.field]);
    return answer;
}

// Reads back its own stores, both recent and old, in the loop that makes them.
OPERATION(echo) {
    Answer answer = {0};
    uint32_t *picks = worker->picks;
    size_t count = shuffle_picks(picks, s);
    for (size_t i = 0; i < count; i++) {
        s.rows[picks[i]].field[s.field] = encode(s, picks[i], s.field);
        see(&answer, s, picks[i / 2], s.field, s.rows[picks[i / 2]].field[s.field]);
    }
    return answer;
}

// Adds one to the versions of cells that other threads add to as well: a stale load or a late store loses a count.
OPERATION(bump) {
    uint32_t *picks = worker->picks;
    size_t count = shuffle_picks(picks, s);
    for (size_t batch = 0; batch < count; batch += LOCK_BATCH) {
        size_t end = batch + LOCK_BATCH < count ? batch + LOCK_BATCH : count;
        pthread_mutex_lock(&bump_lock);
        for (size_t i = batch; i < end; i++) s.rows[picks[i]].field[s.field] += ODD;
        pthread_mutex_unlock(&bump_lock);
    }
    return (Answer){0};
}

OPERATION(bump_atomic) {
    for (size_t group = s.begin / PICK_SPACING; group < s.end / PICK_SPACING; group++)
        __atomic_fetch_add(&s.rows[picked_row(group)].field[s.field], ODD, __ATOMIC_RELAXED);
    return (Answer){0};
}

// Adds one to a cell's version, and notes whether the cell was its own. Which version it was depends on the other threads.
static inline uint64_t bumped(Answer *answer, Span s, size_t row, uint64_t word) {
    answer->bad += (word - s.key) * INVERSE >> 32 != row * FIELDS + s.field;
    return word + ODD;
}

// Takes a lock for each update, so that no thread can keep a cell in a buffer of its own.
OPERATION(bump_locked) {
    Answer answer = {0};
    uint32_t *picks = worker->picks;
    size_t count = shuffle_picks(picks, s);
    for (size_t i = 0; i < count; i++) {
        size_t row = picks[i];
        pthread_mutex_lock(&stripe_locks[row % STRIPES]);
        s.rows[row].field[s.field] = bumped(&answer, s, row, s.rows[row].field[s.field]);
        pthread_mutex_unlock(&stripe_locks[row % STRIPES]);
    }
    return answer;
}

OPERATION(bump_cas) {
    Answer answer = {0};
    uint32_t *picks = worker->picks;
    size_t count = shuffle_picks(picks, s);
    for (size_t i = 0; i < count; i++) {
        size_t row = picks[i];
        uint64_t *cell = &s.rows[row].field[s.field], word = __atomic_load_n(cell, __ATOMIC_ACQUIRE);
        while (!__atomic_compare_exchange_n(cell, &word, bumped(&answer, s, row, word), 1, __ATOMIC_ACQ_REL,
                                            __ATOMIC_ACQUIRE)) {}
    }
    return answer;
}

// Bumps cells, and answers with their new values by way of small arrays that grow in the same loop.
OPERATION(regroup) {
    Answer answer = {0};
    Group groups[GROUPS] = {0};
    uint32_t *picks = worker->picks;
    size_t count = shuffle_picks(picks, s);
    for (size_t i = 0; i < count; i++) {
        Member member = {picks[i], s.rows[picks[i]].field[s.field] += ODD};
        Group *group = &groups[mix(member.row) % GROUPS];
        Member *grown = realloc(group->members, (group->length + 1) * sizeof member);
        if (grown) group->members = grown, grown[group->length++] = member;
        else see(&answer, s, member.row, s.field, member.word);
    }
    for (Group *group = groups; group < groups + GROUPS; free(group++->members))
        for (size_t i = 0; i < group->length; i++) see(&answer, s, group->members[i].row, s.field, group->members[i].word);
    return answer;
}

// For each batch, one loop finds rows by way of an index and notes them, and the next reads them.
// Any table will do as an index, since each cell names its own row.
static __attribute__((noinline)) Answer read_batches(Span s, Span index, const uint32_t *picks, size_t count) {
    Answer answer = {0};
    size_t noted[BATCH];
    for (size_t begin = 0; begin < count; begin += BATCH) {
        size_t end = begin + BATCH < count ? begin + BATCH : count, found = 0;
        for (size_t i = begin; i < end; i++) {
            size_t entry = picks[i] & (index.end - 1);
            size_t row = picks[i] - entry + ((index.rows[entry].field[index.field] - index.key) * INVERSE >> 32) / FIELDS;
            if (row < s.end) noted[found++] = row;
        }
        for (size_t i = 0; i < found; i++) see(&answer, s, noted[i], s.field, s.rows[noted[i]].field[s.field]);
    }
    return answer;
}

// All threads read the same picks, a turn at a time. Before each turn, between two barriers, one of them bumps its cells,
// so whatever was fetched ahead is stale. The index is the thread's scratch table if it has one, else the next field.
OPERATION(select) {
    Answer answer = {0};
    uint32_t *picks = worker->picks;
    Span index = {s.rows, 0, MAX_BLOCKS * BLOCK_ROWS, (s.field + 1) % FIELDS, 0, s.key};
    unsigned scratch = 1 + worker->index;
    if (tables[scratch]) index.rows = tables[scratch], index.end = INDEX_ROWS, index.key = job_key + scratch;
    s.version = 0;  // The same shuffle for all.
    size_t count = shuffle_picks(picks, s);
    for (size_t begin = 0; begin < count; begin += TURN) {
        size_t end = begin + TURN < count ? begin + TURN : count;
        pthread_barrier_wait(&batch_barrier);
        if (begin / TURN % THREADS == worker->index)
            for (size_t i = begin; i < end; i++) s.rows[picks[i]].field[s.field] += ODD;
        pthread_barrier_wait(&batch_barrier);
        Answer turn = read_batches(s, index, picks + begin, end - begin);
        answer.count += turn.count, answer.sum += turn.sum, answer.bad += turn.bad;
    }
    return answer;
}

// The first five fields of each picked row become the mutex of a later one. They hold no cells until they are written again.
OPERATION(bump_latched) {
    Answer answer = {0};
    uint32_t *picks = worker->picks;
    size_t count = shuffle_picks(picks, s);
    if (worker->index == 0)
        for (size_t i = 0; i < count; i++) pthread_mutex_init((pthread_mutex_t *)&s.rows[picks[i]], NULL);
    pthread_barrier_wait(&batch_barrier);
    for (size_t i = 0; i < count; i++) {
        size_t row = picks[i];
        pthread_mutex_lock((pthread_mutex_t *)&s.rows[row]);
        s.rows[row].field[s.field] = bumped(&answer, s, row, s.rows[row].field[s.field]);
        pthread_mutex_unlock((pthread_mutex_t *)&s.rows[row]);
    }
    pthread_barrier_wait(&batch_barrier);
    return answer;
}

// The first thread bumps cells and says how far it has come. The others read each cell as soon as they may.
OPERATION(follow) {
    static size_t progress;
    Answer answer = {0};
    uint32_t *picks = worker->picks;
    s.version = 0;  // The same shuffle for all.
    size_t count = shuffle_picks(picks, s);
    if (worker->index == 0) progress = 0;
    pthread_barrier_wait(&batch_barrier);
    if (worker->index == 0)
        for (size_t i = 0; i < count; i++) {
            uint64_t word = __atomic_add_fetch(&s.rows[picks[i]].field[s.field], ODD, __ATOMIC_RELAXED);
            __atomic_store_n(&progress, i + 1, __ATOMIC_RELEASE);
            see(&answer, s, picks[i], s.field, word);
        }
    else
        for (size_t done = 0, ready; done < count; done = ready) {
            while ((ready = __atomic_load_n(&progress, __ATOMIC_ACQUIRE)) == done) usleep(1000);
            for (size_t i = done; i < ready; i++) see(&answer, s, picks[i], s.field, s.rows[picks[i]].field[s.field]);
        }
    return answer;
}

// Stores to one field of every row, but only a picked row's value changes.
OPERATION(bump_field) {
    for (size_t row = s.begin; row < s.end; row++)
        s.rows[row].field[s.field] += ODD * (row == picked_row(row / PICK_SPACING));
    return (Answer){0};
}

OPERATION(poke) {
    for (size_t group = s.begin / PICK_SPACING; group < s.end / PICK_SPACING; group++) {
        size_t row = picked_row(group);
        *(volatile uint64_t *)&s.rows[row].field[s.field] = encode(s, row, s.field);
    }
    return (Answer){0};
}

OPERATION(peek) {
    Answer answer = {0};
    for (size_t group = s.begin / PICK_SPACING; group < s.end / PICK_SPACING; group++) {
        size_t row = picked_row(group);
        see(&answer, s, row, s.field, *(volatile uint64_t *)&s.rows[row].field[s.field]);
    }
    return answer;
}

// Fills every block at once, each through a cursor of its own.
OPERATION(partition) {
    size_t cursors[MAX_BLOCKS], blocks = (s.end - s.begin) / BLOCK_ROWS;
    uint32_t *order = worker->picks;
    for (size_t block = 0; block < blocks; block++) {
        size_t other = mix(block + s.version) % (block + 1);
        order[block] = order[other];
        order[other] = (uint32_t)block;
        cursors[block] = s.begin + block * BLOCK_ROWS;
    }
    for (size_t i = 0; i < s.end - s.begin; i++) {
        size_t row = cursors[order[i % blocks]]++;
        for (size_t field = 0; field < FIELDS; field++) s.rows[row].field[field] = encode(s, row, field);
    }
    return (Answer){0};
}

// Appends one cell at a time to hundreds of cursors, in an order that keeps changing.
OPERATION(deal) {
    uint64_t *cells = (uint64_t *)s.rows;
    size_t cursors[CURSORS], count = (s.end - s.begin) * FIELDS;
    for (size_t i = 0; i < CURSORS; i++) cursors[i] = s.begin * FIELDS + i * (count / CURSORS);
    for (size_t i = 0; i < count; i++) {
        size_t cell = cursors[(i * 0x2c1b + mix(i / CURSORS)) % CURSORS]++;
        cells[cell] = encode(s, 0, cell);
    }
    return (Answer){0};
}

// Visits each cell of a block once, in a scrambled order.
static inline size_t scrambled_cell(size_t i) {
    i = i * 0x5bd1 % (BLOCK_ROWS * FIELDS);
    return (i ^ i >> 7) * 0x2c1b % (BLOCK_ROWS * FIELDS);
}

OPERATION(write_tile) {
    for (size_t base = s.begin; base < s.end; base += BLOCK_ROWS) {
        uint64_t *cells = (uint64_t *)(s.rows + base);
        for (size_t i = 0; i < BLOCK_ROWS * FIELDS; i++) cells[scrambled_cell(i)] = encode(s, base, scrambled_cell(i));
    }
    return (Answer){0};
}

OPERATION(read_tile) {
    Answer answer = {0};
    for (size_t base = s.begin; base < s.end; base += BLOCK_ROWS) {
        uint64_t *cells = (uint64_t *)(s.rows + base);
        for (size_t i = 0; i < BLOCK_ROWS * FIELDS; i++)
            see(&answer, s, base, scrambled_cell(i), cells[scrambled_cell(i)]);
    }
    return answer;
}

// Sums a field's versions by way of a small, densely used table.
OPERATION(tally) {
    Answer answer = {0};
    uint32_t *tallies = worker->tallies;
    for (size_t row = s.begin; row < s.end; row++) {
        Answer one = {0};
        see(&one, s, row, s.field, s.rows[row].field[s.field]);
        tallies[mix(row) % TALLIES] += (uint32_t)one.sum;
        answer.count++, answer.bad += one.bad;
    }
    for (size_t i = 0; i < TALLIES; i++) answer.sum += tallies[i], tallies[i] = 0;
    return answer;
}

static void copy_through_kernel(Worker *worker, Row *to, const Row *from) {
    ssize_t bytes = PIECE_ROWS * sizeof(Row);
    if (send(worker->sockets[0], from, bytes, 0) != bytes || recv(worker->sockets[1], to, bytes, MSG_WAITALL) != bytes) {
        perror("a copy through the kernel");
        exit(3);
    }
}

OPERATION(write_kernel) {
    Row piece[PIECE_ROWS];
    for (size_t base = s.begin; base < s.end; base += PIECE_ROWS) {
        for (size_t row = 0; row < PIECE_ROWS; row++)
            for (size_t field = 0; field < FIELDS; field++) piece[row].field[field] = encode(s, base + row, field);
        copy_through_kernel(worker, s.rows + base, piece);
    }
    return (Answer){0};
}

OPERATION(read_kernel) {
    Answer answer = {0};
    Row piece[PIECE_ROWS];
    for (size_t base = s.begin; base < s.end; base += PIECE_ROWS) {
        copy_through_kernel(worker, piece, s.rows + base);
        for (size_t row = 0; row < PIECE_ROWS; row++)
            for (size_t field = 0; field < FIELDS; field++) see(&answer, s, base + row, field, piece[row].field[field]);
    }
    return answer;
}

// Replaces the thread's list of small objects, and answers how many it got.
OPERATION(build_list) {
    for (Node *next; worker->list; worker->list = next) next = worker->list->next, free(worker->list);
    Answer answer = {0};
    for (Node *node; answer.count < s.end && (node = malloc(sizeof *node)); answer.count++) {
        node->next = worker->list, worker->list = node;
        for (size_t field = 0; field < 3; field++) node->word[field] = encode(s, answer.count, field);
    }
    return answer;
}

OPERATION(walk_list) {
    Answer answer = {0};
    size_t length = 0;
    for (Node *node = worker->list; node; node = node->next) length++;
    for (Node *node = worker->list; node; node = node->next) {
        length--;
        for (size_t field = 0; field < 3; field++) see(&answer, s, length, field, node->word[field]);
    }
    return answer;
}

#define ENTRY(name) {#name, op_##name}
static const struct { const char *name; Answer (*run)(Span, Worker *); } BY_NAME[] = {
    ENTRY(write), ENTRY(read), ENTRY(zeros), ENTRY(write_field), ENTRY(read_field), ENTRY(scatter), ENTRY(gather),
    ENTRY(echo), ENTRY(bump), ENTRY(bump_atomic), ENTRY(poke), ENTRY(peek), ENTRY(partition), ENTRY(write_tile),
    ENTRY(read_tile), ENTRY(tally), ENTRY(write_kernel), ENTRY(read_kernel), ENTRY(build_list), ENTRY(walk_list),
    ENTRY(bump_locked), ENTRY(bump_cas), ENTRY(regroup), ENTRY(select), ENTRY(deal), ENTRY(bump_latched),
    ENTRY(follow), ENTRY(bump_field),
};

static Answer outcome(int succeeded) { return (Answer){.count = succeeded, .sum = succeeded ? 0 : errno}; }

static Answer carry_out(const Operation *op, Worker *worker) {
    Row **table = &tables[op->table];
    if (!strcmp(op->name, "sync")) {
        printf("syncing %u\n", op->id);
        return outcome(farside_sync() == 0);
    }
    if (!strcmp(op->name, "allocate")) return outcome((*table = calloc(op->blocks * BLOCK_ROWS, sizeof(Row))) != NULL);
    if (!*table) return (Answer){0};
    if (!strcmp(op->name, "resize")) {
        Row *moved = realloc(*table, op->blocks * BLOCK_ROWS * sizeof(Row));
        if (moved) *table = moved;
        return outcome(moved != NULL);
    }
    if (!strcmp(op->name, "free")) {
        free(*table), *table = NULL;
        return (Answer){0};
    }
    Span span = {*table, op->first * BLOCK_ROWS, (op->first + op->blocks) * BLOCK_ROWS, op->field, op->version,
                 job_key + op->table};
    for (size_t i = 0; i < sizeof BY_NAME / sizeof *BY_NAME; i++)
        if (!strcmp(op->name, BY_NAME[i].name)) return BY_NAME[i].run(span, worker);
    fprintf(stderr, "no such operation: %s\n", op->name);
    exit(2);
}

static void *work(void *argument) {
    Worker *worker = argument;
    for (;;) {
        pthread_barrier_wait(&barrier);
        if (!operation_count) return NULL;
        for (const Operation *op = operations; op < operations + operation_count; op++) {
            if (op->thread != worker->index) continue;
            Answer answer = carry_out(op, worker);
            printf("answer %u %lu %lu %lu\n", op->id, answer.count, answer.sum, answer.bad);
        }
        pthread_barrier_wait(&barrier);
    }
}

// A round ends at the first line that is no operation. An empty one ends the program.
static void read_round(void) {
    char line[128];
    for (operation_count = 0; operation_count < MAX_OPERATIONS && fgets(line, sizeof line, stdin); operation_count++) {
        Operation *op = &operations[operation_count];
        if (sscanf(line, "%u %u %15s %u %zu %zu %zu %lu", &op->id, &op->thread, op->name, &op->table, &op->first,
                   &op->blocks, &op->field, &op->version) != 8)
            break;
    }
}

int main(int argc, char **argv) {
    if (argc < 2 || (argc > 2 && !freopen(argv[2], "r", stdin))) {
        fprintf(stderr, "usage: %s KEY [SCRIPT]\n", argv[0]);
        return 2;
    }
    job_key = strtoull(argv[1], NULL, 10);
    setvbuf(stdout, NULL, _IOLBF, 0);
    pthread_barrier_init(&barrier, NULL, THREADS + 1);
    pthread_barrier_init(&batch_barrier, NULL, THREADS);
    for (size_t i = 0; i < STRIPES; i++) pthread_mutex_init(&stripe_locks[i], NULL);
    Worker workers[THREADS];
    pthread_t threads[THREADS];
    for (unsigned i = 0; i < THREADS; i++) {
        Worker *worker = &workers[i];
        *worker = (Worker){.index = i};
        worker->picks = calloc(MAX_BLOCKS * BLOCK_ROWS / PICK_SPACING, sizeof(uint32_t));
        worker->tallies = calloc(TALLIES, sizeof(uint32_t));
        if (!worker->picks || !worker->tallies || socketpair(AF_UNIX, SOCK_STREAM, 0, worker->sockets) ||
            (errno = pthread_create(&threads[i], NULL, work, worker))) {
            perror("starting a worker");
            return 3;
        }
    }
    printf("ready %d\n", getpid());
    for (;;) {
        read_round();
        pthread_barrier_wait(&barrier);
        if (!operation_count) break;
        pthread_barrier_wait(&barrier);
        puts("done");
    }
    for (unsigned i = 0; i < THREADS; i++) pthread_join(threads[i], NULL);
    return 0;
}
