// Sorts two tables in short runs, merges each table's runs through a heap, and joins the two merged streams.

#include "../../corpus/keys/keys.h"

#include <algorithm>
#include <memory>
#include <queue>
#include <vector>

namespace {

constexpr size_t RUN_ROWS = 1 << 19, EVENTS_PER_SESSION = 3;

struct Row {
    uint64_t session;
    uint32_t kind, millis;
    uint64_t payload[2];
};

std::unique_ptr<Row[]> sorted(std::unique_ptr<Row[]> rows, size_t count) {
    auto by_session = [](const Row &a, const Row &b) { return a.session < b.session; };
#pragma omp parallel for schedule(dynamic)
    for (size_t first = 0; first < count; first += RUN_ROWS) std::sort(&rows[first], &rows[0] + std::min(first + RUN_ROWS, count), by_session);

    using Head = std::pair<uint64_t, size_t>;
    std::priority_queue<Head, std::vector<Head>, std::greater<>> heads;
    for (size_t first = 0; first < count; first += RUN_ROWS) heads.push({rows[first].session, first});
    std::unique_ptr<Row[]> merged(new Row[count]);
    for (size_t out = 0; !heads.empty(); out++) {
        size_t at = heads.top().second;
        heads.pop();
        merged[out] = rows[at++];
        if (at < count && at % RUN_ROWS) heads.push({rows[at].session, at});
    }
    return merged;
}

} // namespace

int main(int argc, char **argv) {
    Options options = init_job("run_merge", argc, argv);
    size_t session_count = options.bytes / ((1 + 2 * EVENTS_PER_SESSION) * sizeof(Row)), event_count = session_count * EVENTS_PER_SESSION;
    double clock = omp_get_wtime();

    std::unique_ptr<Row[]> sessions(new Row[session_count]), events(new Row[event_count]);
#pragma omp parallel for
    for (size_t i = 0; i < session_count; i++) sessions[i] = {random_at(options.seed, 0, i), uint32_t(i % 11), uint32_t(i % 5000), {i, ~i}};
#pragma omp parallel for
    for (size_t i = 0; i < event_count; i++) {
        uint64_t bits = random_at(options.seed, 1, i), session = skewed(random_at(options.seed, 2, i), session_count);
        events[i] = {random_at(options.seed, 0, session), uint32_t(bits % 11), uint32_t(bits >> 50), {bits, i}};
    }
    report_phase("generate", lap(&clock));
    sessions = sorted(std::move(sessions), session_count);
    events = sorted(std::move(events), event_count);
    report_phase("sort", lap(&clock));

    uint64_t digest = 0;
    for (size_t s = 0, e = 0; e < event_count; e++) {
        while (sessions[s].session < events[e].session) s++;
        if (sessions[s].kind != events[e].kind) digest += digest_pair(sessions[s].payload[0], events[e].millis);
    }
    report_phase("join", lap(&clock));
    printf("digest %016" PRIx64 "\n", digest);
}
