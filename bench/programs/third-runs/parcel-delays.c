// Joins a month of depot scans to their parcels, and totals the refunds for late delivery by shipper and region.
#include "job.h"

#include <htslib/khash.h>
#include <inttypes.h>
#include <omp.h>
#include <stdatomic.h>

enum {
    BYTES_PER_PARCEL = 224,
    SCANS_PER_PARCEL = 6,
    DEPOTS = 2000,
    DEPOTS_PER_REGION = 50,
    HOUR = 3600,
    DAY = 24 * HOUR,
    MONTH = 30 * DAY,
};

enum ScanKind { SORTED, DAMAGED, DELIVERED };

typedef struct {
    uint64_t tracking;
    uint32_t shipper, accepted, promised, postage, grams;
    uint16_t origin, destination;
} Parcel;

typedef struct {
    uint64_t tracking;
    uint32_t time, scanner;
    uint16_t depot;
    uint8_t kind;
} Scan;

typedef struct {
    _Atomic uint32_t scans, damaged, delivered;
} Progress;

typedef struct {
    uint64_t parcels, scans, open, late, late_hours, refund;
} Totals;

typedef struct {
    uint64_t key;
    Totals totals;
} Line;

KHASH_MAP_INIT_INT64(rows, uint32_t)
KHASH_MAP_INIT_INT64(totals, Totals)
typedef khash_t(rows) RowIndex;
typedef khash_t(totals) Groups;

static _Noreturn void out_of_memory(void) {
    fputs("out of memory\n", stderr);
    exit(1);
}

static void *checked(void *memory) {
    if (!memory)
        out_of_memory();
    return memory;
}

static uint64_t tracking_number(uint64_t seed, uint64_t row) { return mix(mix(seed) + row); }

static Parcel *make_parcels(uint64_t seed, size_t count) {
    Parcel *parcels = checked(malloc(count * sizeof *parcels));
#pragma omp parallel for
    for (size_t i = 0; i < count; i++) {
        Rng rng = row_rng(seed, 1, i);
        Parcel *parcel = &parcels[i];
        parcel->tracking = tracking_number(seed, i);
        parcel->shipper = rng_scattered(&rng, count / 400 + 1);
        parcel->accepted = i * MONTH / count;
        parcel->promised = parcel->accepted + (2 + rng_below(&rng, 4)) * DAY;
        parcel->grams = 50 + rng_skewed(&rng, 30000);
        parcel->postage = 350 + parcel->grams / 12;
        parcel->origin = mix(parcel->shipper) % DEPOTS;
        parcel->destination = rng_scattered(&rng, DEPOTS);
    }
    return parcels;
}

// In order of time. Most scans are of the last five days' parcels; the rest are of parcels stuck in a loop.
static Scan *make_scans(uint64_t seed, size_t count, size_t parcels) {
    Scan *scans = checked(malloc(count * sizeof *scans));
#pragma omp parallel for
    for (size_t i = 0; i < count; i++) {
        Rng rng = row_rng(seed, 2, i);
        uint64_t newest = i / SCANS_PER_PARCEL;
        uint64_t row = rng_below(&rng, 10) ? newest - rng_below(&rng, parcels / 6 + 1) : rng_skewed(&rng, newest + 1);
        uint64_t kind = rng_below(&rng, 1000);
        Scan *scan = &scans[i];
        scan->tracking = tracking_number(seed, row);
        scan->time = 1 + i * MONTH / count;
        scan->depot = rng_scattered(&rng, DEPOTS);
        scan->scanner = scan->depot * 64 + rng_below(&rng, 64);
        scan->kind = kind < 2 ? DAMAGED : kind < 300 ? DELIVERED : SORTED;
    }
    return scans;
}

static RowIndex **index_parcels(const Parcel *parcels, size_t count, int shards) {
    RowIndex **index = checked(malloc(shards * sizeof *index));
#pragma omp parallel for
    for (int shard = 0; shard < shards; shard++) {
        RowIndex *rows = checked(kh_init(rows));
        if (kh_resize(rows, rows, count / shards * 4 / 3) < 0)
            out_of_memory();
        for (size_t i = 0; i < count; i++) {
            if ((int)((parcels[i].tracking >> 48) % shards) != shard)
                continue;
            int added;
            khint_t slot = kh_put(rows, rows, parcels[i].tracking, &added);
            if (added < 0)
                out_of_memory();
            kh_value(rows, slot) = i;
        }
        index[shard] = rows;
    }
    return index;
}

// Returns how many scans have no parcel.
static uint64_t apply_scans(const Scan *scans, size_t count, RowIndex **index, int shards, Progress *progress) {
    uint64_t unknown = 0;
#pragma omp parallel for reduction(+ : unknown)
    for (size_t i = 0; i < count; i++) {
        const Scan *scan = &scans[i];
        const RowIndex *rows = index[(scan->tracking >> 48) % shards];
        khint_t slot = kh_get(rows, rows, scan->tracking);
        if (slot == kh_end(rows)) {
            unknown++;
            continue;
        }
        Progress *state = &progress[kh_value(rows, slot)];
        state->scans++;
        if (scan->kind == DAMAGED) {
            state->damaged++;
        } else if (scan->kind == DELIVERED) {
            uint32_t first = state->delivered;
            while ((!first || scan->time < first) &&
                   !atomic_compare_exchange_weak(&state->delivered, &first, scan->time)) {
            }
        }
    }
    return unknown;
}

static void add_totals(Groups *groups, uint64_t key, const Totals *more) {
    int added;
    khint_t slot = kh_put(totals, groups, key, &added);
    if (added < 0)
        out_of_memory();
    Totals *sum = &kh_value(groups, slot);
    if (added)
        *sum = (Totals){0};
    sum->parcels += more->parcels;
    sum->scans += more->scans;
    sum->open += more->open;
    sum->late += more->late;
    sum->late_hours += more->late_hours;
    sum->refund += more->refund;
}

static Totals assess(const Parcel *parcel, const Progress *state) {
    uint32_t delivered = state->delivered;
    Totals totals = {.parcels = 1, .scans = state->scans, .open = !delivered};
    if (delivered > parcel->promised) {
        totals.late = 1;
        totals.late_hours = (delivered - parcel->promised) / HOUR;
        totals.refund = totals.late_hours >= 24 ? parcel->postage : parcel->postage / 2;
    }
    if (state->damaged)
        totals.refund = parcel->postage;
    return totals;
}

// Each thread takes its own shippers, so the tables need no merging.
static Line *total_by_shipper(const Parcel *parcels, const Progress *progress, size_t count, int shards,
                              size_t *line_count) {
    Line *lines = NULL;
    *line_count = 0;
#pragma omp parallel for
    for (int shard = 0; shard < shards; shard++) {
        Groups *groups = checked(kh_init(totals));
        for (size_t i = 0; i < count; i++) {
            if ((int)(parcels[i].shipper % shards) != shard)
                continue;
            Totals totals = assess(&parcels[i], &progress[i]);
            add_totals(groups, (uint64_t)parcels[i].shipper << 8 | parcels[i].destination / DEPOTS_PER_REGION, &totals);
        }
#pragma omp critical
        {
            lines = checked(realloc(lines, (*line_count + kh_size(groups) + 1) * sizeof *lines));
            for (khint_t slot = kh_begin(groups); slot != kh_end(groups); slot++)
                if (kh_exist(groups, slot))
                    lines[(*line_count)++] = (Line){kh_key(groups, slot), kh_value(groups, slot)};
        }
        kh_destroy(totals, groups);
    }
    return lines;
}

static int by_refund(const void *left, const void *right) {
    const Line *a = left, *b = right;
    if (a->totals.refund != b->totals.refund)
        return a->totals.refund > b->totals.refund ? -1 : 1;
    return (a->key > b->key) - (a->key < b->key);
}

int main(int argc, char **argv) {
    Options options = parse_options(argc, argv);
    omp_set_num_threads(options.threads);
    size_t parcel_count = options.bytes / BYTES_PER_PARCEL, scan_count = parcel_count * SCANS_PER_PARCEL;

    Parcel *parcels = make_parcels(options.seed, parcel_count);
    Scan *scans = make_scans(options.seed, scan_count, parcel_count);
    RowIndex **index = index_parcels(parcels, parcel_count, options.threads);
    Progress *progress = checked(calloc(parcel_count, sizeof *progress));
    uint64_t unknown = apply_scans(scans, scan_count, index, options.threads, progress);
    for (int shard = 0; shard < options.threads; shard++)
        kh_destroy(rows, index[shard]);
    free(index);
    free(scans);

    size_t line_count;
    Line *lines = total_by_shipper(parcels, progress, parcel_count, options.threads, &line_count);
    qsort(lines, line_count, sizeof *lines, by_refund);

    uint64_t checksum = 0;
    for (size_t i = 0; i < line_count; i++) {
        const Totals *t = &lines[i].totals;
        const uint64_t fields[] = {lines[i].key, t->parcels, t->scans, t->open, t->late, t->late_hours, t->refund};
        for (size_t field = 0; field < sizeof fields / sizeof *fields; field++)
            checksum = mix(checksum + fields[field]);
        if (i < 10)
            printf("shipper %" PRIu64 " region %" PRIu64 ": %" PRIu64 " of %" PRIu64 " late, refund %" PRIu64 "\n",
                   lines[i].key >> 8, lines[i].key & 255, t->late, t->parcels, t->refund);
    }
    printf("%zu parcels, %" PRIu64 " unknown scans, %zu lines, checksum %016" PRIx64 "\n", parcel_count, unknown,
           line_count, checksum);
    free(lines);
    free(progress);
    free(parcels);
    return 0;
}
