// "Listeners also played": item-to-item Jaccard similarity from listening
// histories, then recommendations for the listeners due tomorrow's e-mail.
#include <omp.h>

#include <algorithm>
#include <iostream>
#include <queue>
#include <set>
#include <unordered_map>
#include <vector>

#include "../common/job.hpp"

struct Neighbour {
    uint32_t title, score;
    // Best first.
    bool operator<(const Neighbour& o) const { return score != o.score ? score > o.score : title < o.title; }
};

constexpr size_t kNeighbours = 20, kMaxAudienceSample = 64, kGenreSize = 2000, kMailingCycle = 200;
using Lists = std::vector<std::vector<uint32_t>>;

static Lists make_histories(uint64_t seed, size_t listeners, size_t titles) {
    Lists histories(listeners);
#pragma omp parallel
    {
        std::vector<uint32_t> played;
#pragma omp for schedule(dynamic, 1024)
        for (size_t u = 0; u < listeners; u++) {
            Rng rng(seed, u);
            size_t genre = rng.below(titles / kGenreSize + 1) * kGenreSize;
            played.resize(8 + rng.skewed(120, 4));
            for (uint32_t& t : played)
                t = rng.below(5) ? (genre + rng.skewed(kGenreSize, 5)) % titles : rng.skewed(titles, 10);
            std::sort(played.begin(), played.end());
            histories[u].assign(played.begin(), std::unique(played.begin(), played.end()));
        }
    }
    return histories;
}

// Each thread owns a range of titles, so every audience comes out in listener order.
static Lists invert(const Lists& histories, size_t titles) {
    Lists audiences(titles);
#pragma omp parallel
    {
        size_t me = omp_get_thread_num(), team = omp_get_num_threads();
        uint32_t lo = titles * me / team, hi = titles * (me + 1) / team;
        for (size_t u = 0; u < histories.size(); u++) {
            const auto& h = histories[u];
            for (auto it = std::lower_bound(h.begin(), h.end(), lo); it != h.end() && *it < hi; ++it)
                audiences[*it].push_back(u);
        }
    }
    return audiences;
}

int main(int argc, char** argv) {
    const Options opt(argc, argv);
    omp_set_num_threads(opt.threads);
    PhaseTimer timer;
    const size_t listeners = opt.mb * 2750, titles = listeners / 80;

    const Lists histories = make_histories(opt.seed, listeners, titles);
    timer.done("generate");
    const Lists audiences = invert(histories, titles);
    timer.done("invert");

    std::vector<std::vector<Neighbour>> similar(titles);
#pragma omp parallel
    {
        std::vector<uint16_t> together(titles);
        std::vector<uint32_t> touched;
#pragma omp for schedule(dynamic, 64)
        for (size_t t = 0; t < titles; t++) {
            const auto& audience = audiences[t];
            size_t stride = audience.size() / kMaxAudienceSample + 1;
            for (size_t i = 0; i < audience.size(); i += stride)
                for (uint32_t other : histories[audience[i]])
                    if (other != t && together[other]++ == 0) touched.push_back(other);
            std::priority_queue<Neighbour> best;
            for (uint32_t other : touched) {
                uint64_t count = together[other];
                together[other] = 0;
                if (count < 3) continue;
                uint64_t both = std::min<uint64_t>({count * stride, audience.size(), audiences[other].size()});
                Neighbour n{other, uint32_t(both * 1000000 / (audience.size() + audiences[other].size() - both))};
                if (best.size() == kNeighbours && !(n < best.top())) continue;
                best.push(n);
                if (best.size() > kNeighbours) best.pop();
            }
            touched.clear();
            for (; !best.empty(); best.pop()) similar[t].push_back(best.top());
        }
    }
    timer.done("similarity");

    std::vector<uint32_t> picked(titles);
    uint64_t mailed = 0, total_score = 0;
#pragma omp parallel for schedule(dynamic, 256) reduction(+ : mailed, total_score)
    for (size_t u = 0; u < listeners; u += kMailingCycle) {
        const auto& history = histories[u];
        std::unordered_map<uint32_t, uint32_t> votes;
        for (uint32_t t : history)
            for (const Neighbour& n : similar[t]) votes[n.title] += n.score;
        for (uint32_t t : history) votes.erase(t);
        if (votes.empty()) continue;
        Neighbour pick{UINT32_MAX, 0};
        for (auto [title, score] : votes) pick = std::min(pick, Neighbour{title, score});
        mailed++;
        total_score += pick.score;
#pragma omp atomic
        picked[pick.title]++;
    }
    timer.done("recommend");

    std::set<Neighbour> top;
    for (uint32_t t = 0; t < titles; t++) {
        top.insert({t, picked[t]});
        if (top.size() > 5) top.erase(std::prev(top.end()));
    }
    std::cout << "listeners " << listeners << " titles " << titles << " mailed " << mailed << " score " << total_score << '\n';
    for (const Neighbour& n : top) std::cout << "title " << n.title << " recommended " << n.score << '\n';
}
