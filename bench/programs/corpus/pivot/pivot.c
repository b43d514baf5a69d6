// A dataframe's group-by and transform on dense ids: each sensor's statistics, then every reading against its own.

#include "../../corpus/keys/keys.h"

enum { READINGS_PER_SENSOR = 10 };

typedef struct {
    uint32_t sensor;
    int32_t value;
    uint64_t time;
} Reading;

typedef struct {
    int64_t sum;
    uint64_t latest;
    int32_t least, most;
    uint32_t count;
} Summary;

int main(int argc, char **argv) {
    Options options = init_job("pivot", argc, argv);
    size_t sensor_count = options.bytes / (sizeof(Summary) + READINGS_PER_SENSOR * (sizeof(Reading) + sizeof(float)));
    size_t count = sensor_count * READINGS_PER_SENSOR;
    double clock = omp_get_wtime();

    Reading *readings = allocate(count, sizeof *readings);
#pragma omp parallel for
    for (size_t i = 0; i < count; i++) {
        uint32_t sensor = (uint32_t)skewed(random_at(options.seed, 0, i), sensor_count);
        readings[i] = (Reading){sensor, (int32_t)(random_at(options.seed, 1, i) % 2001) - 1000, i};
    }
    report_phase("generate", lap(&clock));

    // Each thread looks after a range of the sensors.
    Summary *summaries = allocate(sensor_count, sizeof *summaries);
#pragma omp parallel
    {
        size_t threads = omp_get_num_threads(), thread = omp_get_thread_num();
        size_t first = sensor_count * thread / threads, end = sensor_count * (thread + 1) / threads;
        for (size_t i = 0; i < count; i++) {
            const Reading *reading = &readings[i];
            if (reading->sensor < first || reading->sensor >= end) continue;
            Summary *summary = &summaries[reading->sensor];
            if (!summary->count || reading->value < summary->least) summary->least = reading->value;
            if (!summary->count || reading->value > summary->most) summary->most = reading->value;
            summary->sum += reading->value;
            summary->latest = reading->time;
            summary->count++;
        }
    }
    report_phase("group", lap(&clock));

    float *scaled = allocate(count, sizeof *scaled);
#pragma omp parallel for
    for (size_t i = 0; i < count; i++) {
        const Summary *summary = &summaries[readings[i].sensor];
        float mean = (float)summary->sum / (float)summary->count;
        scaled[i] = ((float)readings[i].value - mean) / (float)(summary->most - summary->least + 1);
    }
    report_phase("transform", lap(&clock));

    uint64_t outliers = 0, digest = 0;
#pragma omp parallel for reduction(+ : outliers)
    for (size_t i = 0; i < count; i++) outliers += scaled[i] > 0.5f || scaled[i] < -0.5f;
    for (size_t sensor = 0; sensor < sensor_count; sensor++) digest += digest_pair(sensor, summaries[sensor].latest);
    printf("outliers %" PRIu64 "\ndigest %016" PRIx64 "\n", outliers, digest);
    return 0;
}
