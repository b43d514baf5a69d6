// Bills smart meters: routes a day's readings to their meters, orders them, drops resent ones, and prices what was used.
#include <stdio.h>
#include <stdlib.h>

#define STB_DS_IMPLEMENTATION
#include <stb/stb_ds.h>

#include "job.h"
#include "rng.h"

enum { READINGS_PER_METER = 24, BYTES_PER_METER = 1000, TARIFFS = 300, HALF_HOURS = 48, REGIONS = 2000 };

typedef struct {
    uint64_t serial;
    uint32_t half_hour, watt_hours;
} Reading;

typedef struct {
    uint64_t key;
    uint32_t tariff, region;
    Reading *readings;
} Meter;

static int by_time(const void *left, const void *right) {
    const Reading *a = left, *b = right;
    if (a->half_hour != b->half_hour) return a->half_hour < b->half_hour ? -1 : 1;
    return (a->watt_hours > b->watt_hours) - (a->watt_hours < b->watt_hours);
}

static uint64_t bill(Meter *meter, const uint32_t prices[HALF_HOURS]) {
    size_t count = arrlenu(meter->readings);
    if (count) qsort(meter->readings, count, sizeof(Reading), by_time);
    uint64_t millicents = 0;
    for (size_t at = 0; at < count; at++) {
        const Reading *reading = &meter->readings[at];
        if (at == 0 || reading[-1].half_hour != reading->half_hour) millicents += (uint64_t)reading->watt_hours * prices[reading->half_hour];
    }
    return millicents;
}

int main(int argc, char **argv) {
    Job job = job_start(argc, argv);
    size_t meter_count = job.bytes / BYTES_PER_METER, reading_count = meter_count * READINGS_PER_METER, shard_count = job.threads;
    static uint32_t prices[TARIFFS][HALF_HOURS];
    for (int at = 0; at < TARIFFS * HALF_HOURS; at++) prices[at / HALF_HOURS][at % HALF_HOURS] = 8 + hash2(job.seed, at) % 40;

    Reading *readings = xcalloc(reading_count, sizeof *readings);
#pragma omp parallel for num_threads(job.threads)
    for (size_t row = 0; row < reading_count; row++) {
        Rng rng = rng_for(job.seed, 2, row);
        // A few faulty meters resend all day, and some serial numbers are unknown.
        size_t meter = rng_below(&rng, 10) ? rng_below(&rng, meter_count + meter_count / 50) : rng_skewed(&rng, meter_count);
        readings[row].serial = hash2(job.seed, meter);
        readings[row].half_hour = rng_below(&rng, HALF_HOURS);
        readings[row].watt_hours = rng_below(&rng, 2000);
    }
    phase_done("load");

    // stb_ds changes a global seed as it makes a table, so one thread makes them all.
    Meter **shards = xcalloc(shard_count, sizeof *shards);
    for (size_t row = 0; row < meter_count; row++) {
        Rng rng = rng_for(job.seed, 1, row);
        Meter meter = {.key = hash2(job.seed, row), .tariff = rng_skewed(&rng, TARIFFS)};
        meter.region = rng_below(&rng, REGIONS);
        hmputs(shards[meter.key % shard_count], meter);
    }
    phase_done("index");

    size_t unknown = 0;
#pragma omp parallel for num_threads(job.threads) reduction(+ : unknown)
    for (size_t shard = 0; shard < shard_count; shard++) {
        Meter *meters = shards[shard];
        for (size_t row = 0; row < reading_count; row++) {
            if (readings[row].serial % shard_count != shard) continue;
            Meter *meter = hmgetp_null(meters, readings[row].serial);
            if (meter) arrput(meter->readings, readings[row]);
            else unknown++;
        }
    }
    phase_done("route");

    uint64_t digest = 0, by_region[REGIONS] = {0};
#pragma omp parallel for num_threads(job.threads) reduction(+ : digest, by_region)
    for (size_t shard = 0; shard < shard_count; shard++) {
        for (Meter *meter = shards[shard]; meter < shards[shard] + hmlenu(shards[shard]); meter++) {
            uint64_t millicents = bill(meter, prices[meter->tariff]);
            by_region[meter->region] += millicents;
            digest += hash2(meter->key, millicents);
        }
    }
    phase_done("bill");
    for (int region = 0; region < REGIONS; region++) digest += hash2(region, by_region[region]);
    printf("%zu meters, %zu readings of unknown ones\ndigest %016lx\n", meter_count, unknown, digest);
}
