// A partitioned hash join: each thread pushes its rows onto one vector for each partition, and each pair is joined alone.

#include "../../corpus/keys/keys.h"

#include <unordered_map>
#include <vector>

namespace {

constexpr size_t PARTITIONS = 128, READINGS_PER_SENSOR = 6;

struct Row {
    uint64_t sensor;
    uint32_t value, place;
};

using Partitions = std::vector<std::vector<std::vector<Row>>>; // by thread, then by partition

Partitions partition(const std::vector<Row> &rows) {
    Partitions parts(omp_get_max_threads(), std::vector<std::vector<Row>>(PARTITIONS));
#pragma omp parallel
    {
        auto &own = parts[omp_get_thread_num()];
#pragma omp for
        for (size_t i = 0; i < rows.size(); i++) own[mix(rows[i].sensor) % PARTITIONS].push_back(rows[i]);
    }
    return parts;
}

} // namespace

int main(int argc, char **argv) {
    Options options = init_job("spill_join", argc, argv);
    size_t sensor_count = options.bytes / ((1 + READINGS_PER_SENSOR) * sizeof(Row) * 9 / 4);
    double clock = omp_get_wtime();

    std::vector<Row> sensors(sensor_count), readings(sensor_count * READINGS_PER_SENSOR);
#pragma omp parallel for
    for (size_t i = 0; i < sensors.size(); i++) sensors[i] = {random_at(options.seed, 0, i), uint32_t(i % 900), uint32_t(i % 77)};
#pragma omp parallel for
    for (size_t i = 0; i < readings.size(); i++) {
        uint64_t sensor = skewed(random_at(options.seed, 1, i), sensor_count), bits = random_at(options.seed, 2, i);
        readings[i] = {random_at(options.seed, 0, sensor), uint32_t(bits % 1000), uint32_t(bits >> 50)};
    }
    report_phase("generate", lap(&clock));

    Partitions left = partition(sensors), right = partition(readings);
    report_phase("partition", lap(&clock));

    uint64_t alarms = 0, digest = 0;
#pragma omp parallel for schedule(dynamic) reduction(+ : alarms, digest)
    for (size_t part = 0; part < PARTITIONS; part++) {
        std::unordered_map<uint64_t, const Row *> table;
        for (auto &own : left) {
            for (const Row &sensor : own[part]) table.emplace(sensor.sensor, &sensor);
        }
        for (auto &own : right) {
            for (const Row &reading : own[part]) {
                const Row *sensor = table.at(reading.sensor);
                if (reading.value <= sensor->value) continue;
                alarms++;
                digest += digest_pair(sensor->place, reading.place);
            }
        }
    }
    report_phase("join", lap(&clock));

    printf("alarms %" PRIu64 "\ndigest %016" PRIx64 "\n", alarms, digest);
}
