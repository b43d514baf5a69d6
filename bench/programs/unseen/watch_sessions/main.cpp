// Turns player heartbeats into viewing sessions and reports watch time and
// rebuffering percentiles for each class of device.
#include <algorithm>
#include <array>
#include <future>
#include <iostream>
#include <numeric>
#include <tuple>
#include <vector>

#include "../common/job.hpp"

struct Heartbeat {
    uint64_t viewer;
    uint32_t time, title, kbps;
    uint16_t stall_ms;
    uint8_t device, cdn;
    uint64_t event_id;

    bool operator<(const Heartbeat& o) const {
        return std::tie(viewer, time, event_id) < std::tie(o.viewer, o.time, o.event_id);
    }
};

struct Session {
    uint32_t seconds, stall_ms, mean_kbps, title_changes;
};

constexpr size_t kDevices = 5, kBeatsPerPlay = 16;
constexpr uint32_t kIdleGap = 1800, kBeatSeconds = 60;
const std::array<const char*, kDevices> kDeviceNames = {"tv", "phone", "tablet", "browser", "console"};
using Iter = std::vector<Heartbeat>::iterator;
using SessionsByDevice = std::array<std::vector<Session>, kDevices>;

template <class F>
static void in_parallel(int tasks, F fn) {
    std::vector<std::future<void>> running;
    for (int t = 0; t < tasks; t++) running.push_back(std::async(std::launch::async, fn, t));
    for (auto& f : running) f.get();
}

static void merge_sort(Iter first, Iter last, int threads) {
    if (threads == 1) return std::stable_sort(first, last);
    int left = threads / 2;
    Iter middle = first + (last - first) * left / threads;
    auto other = std::async(std::launch::async, merge_sort, first, middle, left);
    merge_sort(middle, last, threads - left);
    other.get();
    std::inplace_merge(first, middle, last);
}

static SessionsByDevice sessionise(Iter first, Iter last) {
    SessionsByDevice out;
    while (first != last) {
        Iter end = std::adjacent_find(first, last, [](const Heartbeat& a, const Heartbeat& b) {
            return a.viewer != b.viewer || b.time - a.time > kIdleGap;
        });
        if (end != last) ++end;
        Session s{(end - 1)->time - first->time + kBeatSeconds, 0, 0, 0};
        uint64_t kbps = 0;
        for (Iter it = first; it != end; ++it) {
            s.stall_ms += it->stall_ms;
            s.title_changes += it != first && it->title != (it - 1)->title;
            kbps += it->kbps;
        }
        s.mean_kbps = kbps / (end - first);
        out[first->device].push_back(s);
        first = end;
    }
    return out;
}

static uint32_t percentile(std::vector<uint32_t>& values, int pct) {
    if (values.empty()) return 0;
    auto nth = values.begin() + (values.size() - 1) * pct / 100;
    std::nth_element(values.begin(), nth, values.end());
    return *nth;
}

int main(int argc, char** argv) {
    const Options opt(argc, argv);
    PhaseTimer timer;
    // The budget leaves room for the merge buffer.
    const size_t plays = (opt.mb << 20) / 49 / kBeatsPerPlay, viewers = plays / 5;
    std::vector<Heartbeat> log(plays * kBeatsPerPlay);
    in_parallel(opt.threads, [&](int t) {
        for (size_t i = log.size() * t / opt.threads; i < log.size() * (t + 1) / opt.threads; i++) {
            Rng play(opt.seed, i % plays), beat(opt.seed + 1, i);
            Heartbeat& h = log[i];
            h.viewer = Rng::mix(play.skewed(viewers, 4) + 1);
            h.time = play.below(7 * 86400) + i / plays * kBeatSeconds + beat.below(5);
            h.title = play.skewed(40000, 12);
            h.device = play.skewed(kDevices, 2);
            h.cdn = play.below(3);
            h.kbps = 800 + beat.below(h.device == 0 ? 15000 : 5000);
            h.stall_ms = beat.below(30 + 10 * h.cdn) == 0 ? beat.below(8000) : 0;
            h.event_id = i;
        }
    });
    timer.done("generate");

    merge_sort(log.begin(), log.end(), opt.threads);
    timer.done("sort");

    auto boundary = [&](int t) {
        if (t == opt.threads) return log.end();
        uint64_t viewer = log[log.size() * t / opt.threads].viewer;
        return std::partition_point(log.begin(), log.end(), [&](const Heartbeat& h) { return h.viewer < viewer; });
    };
    std::vector<SessionsByDevice> parts(opt.threads);
    in_parallel(opt.threads, [&](int t) { parts[t] = sessionise(boundary(t), boundary(t + 1)); });
    timer.done("sessionise");

    for (size_t d = 0; d < kDevices; d++) {
        std::vector<uint32_t> seconds, stalls, kbps;
        uint64_t changes = 0;
        for (const auto& part : parts)
            for (const Session& s : part[d]) {
                seconds.push_back(s.seconds);
                stalls.push_back(s.stall_ms);
                kbps.push_back(s.mean_kbps);
                changes += s.title_changes;
            }
        std::cout << kDeviceNames[d] << " sessions " << seconds.size() << " hours "
                  << std::accumulate(seconds.begin(), seconds.end(), uint64_t{0}) / 3600 << " title_changes " << changes
                  << " p99_seconds " << percentile(seconds, 99) << " p95_stall_ms " << percentile(stalls, 95)
                  << " median_kbps " << percentile(kbps, 50) << '\n';
    }
    timer.done("report");
}
