// Joins payments to accounts through one shared open-addressing table, which threads fill by compare-and-swap.

#include "../../corpus/keys/keys.h"

#include <pthread.h>
#include <stdatomic.h>

enum { PAYMENTS_PER_ACCOUNT = 6, REGIONS = 32, MAX_THREADS = 1024 };

typedef struct {
    uint64_t id; // never zero
    uint32_t region;
    uint32_t fee_percent;
    char holder[16];
} Account;

typedef struct {
    uint64_t account_id;
    uint32_t cents;
    uint32_t day;
} Payment;

typedef struct {
    _Atomic uint64_t key; // zero while the slot is empty
    uint64_t row;
} Slot;

static Account *accounts;
static Payment *payments;
static Slot *table;
static size_t account_count, payment_count, slot_count;
static uint64_t seed;

typedef struct {
    size_t begin, end;
    uint64_t fees[REGIONS];
    uint64_t unmatched;
} Worker;

static Worker workers[MAX_THREADS];

static void run(void *(*work)(void *), size_t count) {
    size_t thread_count = omp_get_max_threads();
    pthread_t threads[MAX_THREADS];
    for (size_t t = 0; t < thread_count; t++) {
        workers[t].begin = count * t / thread_count;
        workers[t].end = count * (t + 1) / thread_count;
        if (pthread_create(&threads[t], NULL, work, &workers[t])) abort();
    }
    for (size_t t = 0; t < thread_count; t++) pthread_join(threads[t], NULL);
}

static uint64_t account_id(size_t row) {
    return random_at(seed, 0, row) | 1;
}

static void *generate_accounts(void *argument) {
    Worker *worker = argument;
    for (size_t i = worker->begin; i < worker->end; i++) {
        uint64_t bits = random_at(seed, 1, i);
        accounts[i] = (Account){account_id(i), bits % REGIONS, 1 + (bits >> 32) % 5, "anonymous"};
    }
    return NULL;
}

static void *generate_payments(void *argument) {
    Worker *worker = argument;
    for (size_t i = worker->begin; i < worker->end; i++) {
        uint64_t bits = random_at(seed, 2, i);
        size_t row = skewed(random_at(seed, 3, i), account_count + account_count / 10); // some accounts are closed
        payments[i] = (Payment){account_id(row), bits % 100000, (bits >> 32) % 365};
    }
    return NULL;
}

static void *build(void *argument) {
    Worker *worker = argument;
    for (size_t i = worker->begin; i < worker->end; i++) {
        uint64_t key = accounts[i].id;
        for (size_t slot = below(mix(key), slot_count);; slot = slot + 1 == slot_count ? 0 : slot + 1) {
            uint64_t empty = 0;
            if (atomic_compare_exchange_strong(&table[slot].key, &empty, key)) {
                table[slot].row = i;
                break;
            }
        }
    }
    return NULL;
}

static const Account *find(uint64_t key) {
    for (size_t slot = below(mix(key), slot_count);; slot = slot + 1 == slot_count ? 0 : slot + 1) {
        uint64_t found = atomic_load_explicit(&table[slot].key, memory_order_relaxed);
        if (found == key) return &accounts[table[slot].row];
        if (!found) return NULL;
    }
}

static void *probe(void *argument) {
    Worker *worker = argument;
    for (size_t i = worker->begin; i < worker->end; i++) {
        const Account *account = find(payments[i].account_id);
        if (account) worker->fees[account->region] += (uint64_t)payments[i].cents * account->fee_percent;
        else worker->unmatched++;
    }
    return NULL;
}

int main(int argc, char **argv) {
    Options options = init_job("linear_join", argc, argv);
    seed = options.seed;
    account_count = options.bytes / (sizeof(Account) + 2 * sizeof(Slot) + PAYMENTS_PER_ACCOUNT * sizeof(Payment));
    payment_count = account_count * PAYMENTS_PER_ACCOUNT;
    slot_count = 2 * account_count;
    double clock = omp_get_wtime();

    accounts = allocate(account_count, sizeof *accounts);
    payments = allocate(payment_count, sizeof *payments);
    run(generate_accounts, account_count);
    run(generate_payments, payment_count);
    report_phase("generate", lap(&clock));

    table = allocate(slot_count, sizeof *table);
    run(build, account_count);
    report_phase("build", lap(&clock));

    run(probe, payment_count);
    report_phase("probe", lap(&clock));

    uint64_t unmatched = 0;
    for (int region = 0; region < REGIONS; region++) {
        uint64_t fees = 0;
        for (int t = 0; t < MAX_THREADS; t++) fees += workers[t].fees[region];
        printf("region %d fees %" PRIu64 "\n", region, fees);
    }
    for (int t = 0; t < MAX_THREADS; t++) unmatched += workers[t].unmatched;
    printf("unmatched %" PRIu64 "\n", unmatched);
    return 0;
}
