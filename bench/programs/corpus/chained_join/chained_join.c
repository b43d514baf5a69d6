// Joins shipments to parts through a chained hash table, on a small pthread pool.

#include "../../corpus/keys/keys.h"

#include <pthread.h>
#include <stdatomic.h>

enum { SHIPMENTS_PER_PART = 4, BRANDS = 25, CHUNK = 2048 };

typedef struct Part {
    struct Part *next;
    uint64_t key;
    uint32_t brand;
    uint32_t price;
    char name[32];
} Part;

typedef struct {
    uint64_t part_key;
    uint32_t quantity;
    uint32_t day;
} Shipment;

typedef struct {
    uint64_t seed;
    size_t part_count; // and as many buckets
    _Atomic(Part *) *buckets;
    Shipment *shipments;
    _Atomic uint64_t value[BRANDS];
    _Atomic uint64_t unmatched;
} Join;

// A part with malloc's header, its bucket and its shipments.
static const size_t BYTES_PER_PART = sizeof(Part) + 8 + sizeof(Part *) + SHIPMENTS_PER_PART * sizeof(Shipment);

typedef void Task(Join *join, size_t begin, size_t end);

typedef struct {
    Task *task;
    Join *join;
    size_t count;
    atomic_size_t next;
} Loop;

static void *worker(void *argument) {
    Loop *loop = argument;
    for (;;) {
        size_t begin = atomic_fetch_add(&loop->next, CHUNK);
        if (begin >= loop->count) return NULL;
        loop->task(loop->join, begin, begin + CHUNK < loop->count ? begin + CHUNK : loop->count);
    }
}

static void parallel_for(size_t count, Task *task, Join *join) {
    Loop loop = {task, join, count, 0};
    int thread_count = omp_get_max_threads();
    pthread_t *threads = allocate(thread_count, sizeof *threads);
    for (int t = 0; t < thread_count; t++) {
        int error = pthread_create(&threads[t], NULL, worker, &loop);
        if (error) {
            fprintf(stderr, "pthread_create: %s\n", strerror(error));
            exit(1);
        }
    }
    for (int t = 0; t < thread_count; t++) pthread_join(threads[t], NULL);
    free(threads);
}

static size_t bucket_of(const Join *join, uint64_t key) {
    return mix(key) % join->part_count;
}

static void generate_shipments(Join *join, size_t begin, size_t end) {
    size_t catalogue = join->part_count + join->part_count / 20; // some parts are discontinued
    for (size_t i = begin; i < end; i++) {
        uint64_t part = skewed(random_at(join->seed, 1, i), catalogue);
        uint64_t bits = random_at(join->seed, 2, i);
        join->shipments[i] = (Shipment){random_at(join->seed, 0, part), 1 + bits % 50, (bits >> 32) % 365};
    }
}

static void insert_parts(Join *join, size_t begin, size_t end) {
    for (size_t i = begin; i < end; i++) {
        Part *part = allocate(1, sizeof *part);
        uint64_t bits = random_at(join->seed, 3, i);
        part->key = random_at(join->seed, 0, i);
        part->brand = bits % BRANDS;
        part->price = 100 + (bits >> 32) % 9900;
        snprintf(part->name, sizeof part->name, "part-%zu", i);

        _Atomic(Part *) *bucket = &join->buckets[bucket_of(join, part->key)];
        part->next = atomic_load(bucket);
        while (!atomic_compare_exchange_weak(bucket, &part->next, part)) {}
    }
}

static const Part *find_part(const Join *join, uint64_t key) {
    const Part *part = atomic_load_explicit(&join->buckets[bucket_of(join, key)], memory_order_acquire);
    while (part && part->key != key) part = part->next;
    return part;
}

static void probe_shipments(Join *join, size_t begin, size_t end) {
    uint64_t value[BRANDS] = {0}, unmatched = 0;
    for (size_t i = begin; i < end; i++) {
        const Shipment *shipment = &join->shipments[i];
        const Part *part = find_part(join, shipment->part_key);
        if (part) value[part->brand] += (uint64_t)part->price * shipment->quantity;
        else unmatched++;
    }
    for (int brand = 0; brand < BRANDS; brand++) join->value[brand] += value[brand];
    join->unmatched += unmatched;
}

int main(int argc, char **argv) {
    Options options = init_job("chained_join", argc, argv);
    Join join = {.seed = options.seed, .part_count = options.bytes / BYTES_PER_PART};
    size_t shipment_count = join.part_count * SHIPMENTS_PER_PART;
    double clock = omp_get_wtime();

    join.shipments = allocate(shipment_count, sizeof *join.shipments);
    parallel_for(shipment_count, generate_shipments, &join);
    report_phase("generate", lap(&clock));

    join.buckets = allocate(join.part_count, sizeof *join.buckets);
    parallel_for(join.part_count, insert_parts, &join);
    report_phase("build", lap(&clock));

    parallel_for(shipment_count, probe_shipments, &join);
    report_phase("probe", lap(&clock));

    for (int brand = 0; brand < BRANDS; brand++) printf("brand %d value %" PRIu64 "\n", brand, join.value[brand]);
    printf("unmatched %" PRIu64 "\n", join.unmatched);
    return 0;
}
