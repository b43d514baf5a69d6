// Balances a ledger. Each thread sums its share of the accounts in a chained table of allocated nodes, which doubles.

#include "../../corpus/keys/keys.h"

enum { ENTRIES_PER_ACCOUNT = 4, BYTES_PER_ENTRY = 36 };

typedef struct {
    uint64_t account, time;
    int64_t cents;
} Entry;

typedef struct Node {
    uint64_t account;
    int64_t balance;
    uint32_t entries;
    struct Node *next;
} Node;

typedef struct {
    Node **buckets;
    size_t bucket_count, node_count;
} Table;

static void grow(Table *table) {
    size_t count = table->bucket_count ? 2 * table->bucket_count : 1024;
    Node **buckets = allocate(count, sizeof *buckets);
    for (size_t bucket = 0; bucket < table->bucket_count; bucket++) {
        for (Node *node = table->buckets[bucket], *next; node; node = next) {
            next = node->next;
            size_t place = mix(node->account) & (count - 1);
            node->next = buckets[place];
            buckets[place] = node;
        }
    }
    free(table->buckets);
    table->buckets = buckets;
    table->bucket_count = count;
}

static Node *find_or_add(Table *table, uint64_t account) {
    if (table->node_count == table->bucket_count) grow(table);
    Node **head = &table->buckets[mix(account) & (table->bucket_count - 1)];
    for (Node *node = *head; node; node = node->next) {
        if (node->account == account) return node;
    }
    Node *node = allocate(1, sizeof *node);
    node->account = account;
    node->next = *head;
    table->node_count++;
    return *head = node;
}

int main(int argc, char **argv) {
    Options options = init_job("ledger_chains", argc, argv);
    size_t count = options.bytes / BYTES_PER_ENTRY;
    double clock = omp_get_wtime();

    Entry *entries = allocate(count, sizeof *entries);
#pragma omp parallel for
    for (size_t i = 0; i < count; i++) {
        uint64_t account = random_at(options.seed, 0, skewed(random_at(options.seed, 1, i), count / ENTRIES_PER_ACCOUNT));
        entries[i] = (Entry){account, i, (int64_t)(random_at(options.seed, 2, i) % 20001) - 10000};
    }
    report_phase("generate", lap(&clock));

    uint64_t accounts = 0, overdrawn = 0, digest = 0;
#pragma omp parallel reduction(+ : accounts, overdrawn, digest)
    {
        size_t shares = omp_get_num_threads(), share = omp_get_thread_num();
        Table table = {0};
        for (size_t i = 0; i < count; i++) {
            if (below(entries[i].account, shares) != share) continue;
            Node *node = find_or_add(&table, entries[i].account);
            node->balance += entries[i].cents;
            node->entries++;
        }
        for (size_t bucket = 0; bucket < table.bucket_count; bucket++) {
            for (Node *node = table.buckets[bucket], *next; node; node = next) {
                next = node->next;
                overdrawn += node->balance < 0;
                digest += digest_pair(node->account, (uint64_t)node->balance * node->entries);
                free(node);
            }
        }
        accounts += table.node_count;
        free(table.buckets);
    }
    report_phase("balance", lap(&clock));
    printf("accounts %" PRIu64 "\noverdrawn %" PRIu64 "\ndigest %016" PRIx64 "\n", accounts, overdrawn, digest);
    return 0;
}
