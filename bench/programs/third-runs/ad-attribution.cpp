// Shares each purchase among the ads that its buyer saw in the week before, and reports each placement's return.
#include "job.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <tbb/blocked_range.h>
#include <tbb/enumerable_thread_specific.h>
#include <tbb/global_control.h>
#include <tbb/parallel_for.h>
#include <tbb/parallel_sort.h>

#include <algorithm>
#include <cinttypes>
#include <tuple>
#include <utility>
#include <vector>

namespace {

constexpr uint64_t kBytesPerImpression = 44;
constexpr uint64_t kImpressionsPerUser = 8;
constexpr uint64_t kImpressionsPerPurchase = 25;
constexpr uint64_t kImpressionsPerCampaign = 20000;
constexpr uint32_t kAdvertisers = 8;
constexpr uint32_t kSitesPerCampaign = 100;
constexpr uint32_t kDay = 86400;
constexpr uint32_t kPeriod = 28 * kDay;
constexpr uint32_t kLookBack = 7 * kDay;

struct Impression {
    uint64_t user;
    uint32_t time, campaign, site, cost;
    bool clicked;
};

struct Purchase {
    uint64_t user;
    uint32_t time, advertiser, cents;
};

struct Touch {
    uint32_t purchase, time, campaign, site;
    bool clicked;

    auto key() const { return std::tie(purchase, time, campaign, site, clicked); }
};

struct Totals {
    uint64_t impressions = 0, cost = 0, touches = 0, revenue = 0;
};

using Placement = std::pair<uint32_t, uint32_t>;
using Report = absl::flat_hash_map<Placement, Totals>;
using Reports = tbb::enumerable_thread_specific<Report>;
using Buyer = std::pair<uint64_t, uint32_t>;
using PurchaseIndex = absl::flat_hash_map<Buyer, absl::InlinedVector<uint32_t, 4>>;
using Range = tbb::blocked_range<size_t>;

uint32_t advertiser_of(uint32_t campaign) { return campaign % kAdvertisers; }

uint64_t draw_user(Rng &rng, uint64_t seed, uint64_t users) { return mix(mix(seed) + rng_skewed(&rng, users)); }

std::vector<Impression> make_impressions(uint64_t seed, size_t count, uint64_t users, uint64_t campaigns) {
    std::vector<Impression> impressions(count);
    tbb::parallel_for(size_t{0}, count, [&](size_t i) {
        Rng rng = row_rng(seed, 1, i);
        Impression &impression = impressions[i];
        impression.user = draw_user(rng, seed, users);
        impression.time = i * kPeriod / count;
        impression.campaign = rng_scattered(&rng, campaigns);
        impression.site = mix(impression.campaign + rng_skewed(&rng, kSitesPerCampaign)) % 100000;
        impression.cost = 200 + rng_skewed(&rng, 20000);
        impression.clicked = rng_below(&rng, 50) == 0;
    });
    return impressions;
}

std::vector<Purchase> make_purchases(uint64_t seed, size_t count, uint64_t users, uint64_t campaigns) {
    std::vector<Purchase> purchases(count);
    tbb::parallel_for(size_t{0}, count, [&](size_t i) {
        Rng rng = row_rng(seed, 2, i);
        Purchase &purchase = purchases[i];
        purchase.user = draw_user(rng, seed, users);
        purchase.time = i * kPeriod / count;
        purchase.advertiser = advertiser_of(rng_scattered(&rng, campaigns));
        purchase.cents = 500 + rng_skewed(&rng, 100000);
    });
    return purchases;
}

// The purchases are in order of time, and so is each buyer's list.
PurchaseIndex index_purchases(const std::vector<Purchase> &purchases) {
    PurchaseIndex index;
    for (uint32_t row = 0; row < purchases.size(); row++)
        index[{purchases[row].user, purchases[row].advertiser}].push_back(row);
    return index;
}

// Books each impression's cost, and ties it to its viewer's next purchase from that advertiser.
std::vector<Touch> find_touches(const std::vector<Impression> &impressions, const std::vector<Purchase> &purchases,
                                Reports &reports) {
    const PurchaseIndex index = index_purchases(purchases);
    tbb::enumerable_thread_specific<std::vector<Touch>> found;
    tbb::parallel_for(Range(0, impressions.size()), [&](const Range &range) {
        Report &report = reports.local();
        std::vector<Touch> &touches = found.local();
        for (size_t i = range.begin(); i != range.end(); i++) {
            const Impression &seen = impressions[i];
            Totals &totals = report[{seen.campaign, seen.site}];
            totals.impressions++;
            totals.cost += seen.cost;

            auto buyer = index.find(Buyer{seen.user, advertiser_of(seen.campaign)});
            if (buyer == index.end())
                continue;
            const auto &rows = buyer->second;
            auto next = std::partition_point(rows.begin(), rows.end(),
                                             [&](uint32_t row) { return purchases[row].time < seen.time; });
            if (next != rows.end() && purchases[*next].time - seen.time <= kLookBack)
                touches.push_back({*next, seen.time, seen.campaign, seen.site, seen.clicked});
        }
    });

    size_t count = 0;
    for (const auto &part : found)
        count += part.size();
    std::vector<Touch> touches;
    touches.reserve(count);
    for (auto &part : found) {
        touches.insert(touches.end(), part.begin(), part.end());
        part = std::vector<Touch>();
    }
    return touches;
}

// A touch's weight halves with each day before the purchase, and a click counts as ten views.
uint64_t weight(const Touch &touch, const Purchase &purchase) {
    return (touch.clicked ? 1280 : 128) >> ((purchase.time - touch.time) / kDay);
}

void share_revenue(const std::vector<Touch> &touches, const std::vector<Purchase> &purchases, Reports &reports) {
    tbb::parallel_for(Range(0, touches.size()), [&](const Range &range) {
        Report &report = reports.local();
        for (size_t first = range.begin(); first != range.end(); first++) {
            uint32_t row = touches[first].purchase;
            if (first && touches[first - 1].purchase == row)
                continue;
            const Purchase &purchase = purchases[row];
            size_t end = first;
            uint64_t total_weight = 0;
            for (; end < touches.size() && touches[end].purchase == row; end++)
                total_weight += weight(touches[end], purchase);
            uint64_t left = purchase.cents;
            for (size_t i = first; i < end; i++) {
                uint64_t share = i + 1 == end ? left : purchase.cents * weight(touches[i], purchase) / total_weight;
                left -= share;
                Totals &totals = report[{touches[i].campaign, touches[i].site}];
                totals.touches++;
                totals.revenue += share;
            }
        }
    });
}

std::vector<std::pair<Placement, Totals>> rank_placements(const Reports &reports) {
    Report merged;
    for (const Report &report : reports) {
        for (const auto &[placement, part] : report) {
            Totals &totals = merged[placement];
            totals.impressions += part.impressions;
            totals.cost += part.cost;
            totals.touches += part.touches;
            totals.revenue += part.revenue;
        }
    }
    std::vector<std::pair<Placement, Totals>> lines(merged.begin(), merged.end());
    tbb::parallel_sort(lines, [](const auto &a, const auto &b) {
        return std::tie(b.second.revenue, a.first) < std::tie(a.second.revenue, b.first);
    });
    return lines;
}

} // namespace

int main(int argc, char **argv) {
    const Options options = parse_options(argc, argv);
    tbb::global_control threads(tbb::global_control::max_allowed_parallelism, options.threads);
    const size_t count = options.bytes / kBytesPerImpression;
    const uint64_t users = count / kImpressionsPerUser;
    const uint64_t campaigns = count / kImpressionsPerCampaign + 1;

    const auto impressions = make_impressions(options.seed, count, users, campaigns);
    const auto purchases = make_purchases(options.seed, count / kImpressionsPerPurchase, users, campaigns);
    Reports reports;
    auto touches = find_touches(impressions, purchases, reports);
    tbb::parallel_sort(touches, [](const Touch &a, const Touch &b) { return a.key() < b.key(); });
    share_revenue(touches, purchases, reports);
    const auto lines = rank_placements(reports);

    uint64_t checksum = 0;
    for (size_t i = 0; i < lines.size(); i++) {
        const auto &[placement, totals] = lines[i];
        for (uint64_t field : {uint64_t{placement.first} << 32 | placement.second, totals.impressions, totals.cost,
                               totals.touches, totals.revenue})
            checksum = mix(checksum + field);
        if (i < 10)
            printf("campaign %u site %u: cost %" PRIu64 ", revenue %" PRIu64 "\n", placement.first, placement.second,
                   totals.cost, totals.revenue);
    }
    printf("%zu impressions, %zu touches, %zu placements, checksum %016" PRIx64 "\n", count, touches.size(),
           lines.size(), checksum);
}
