// An as-of join: each trade finds the latest quote for its symbol by binary search. Work is shared by std::function.

#include "../../corpus/keys/keys.h"

#include <algorithm>
#include <atomic>
#include <functional>
#include <mutex>
#include <sstream>
#include <string>
#include <thread>
#include <vector>

namespace {

constexpr size_t QUOTES_PER_SYMBOL = 4096;
constexpr size_t QUOTES_PER_TRADE = 3;
constexpr uint64_t TICK_NS = 1'000'000;

struct Quote {
    uint64_t time;
    uint32_t bid, ask, bid_size, ask_size;
};

struct Trade {
    uint64_t time;
    uint32_t symbol, price, size, venue;
};

constexpr size_t BYTES_PER_TRADE = QUOTES_PER_TRADE * sizeof(Quote) + sizeof(Trade) + sizeof(int32_t);

void parallel_for(size_t count, size_t grain, const std::function<void(size_t, size_t)> &body) {
    std::atomic<size_t> next{0};
    std::vector<std::thread> threads;
    for (int t = 0; t < omp_get_max_threads(); t++) {
        threads.emplace_back([&] {
            for (size_t begin; (begin = next.fetch_add(grain)) < count;) body(begin, std::min(begin + grain, count));
        });
    }
    for (std::thread &thread : threads) thread.join();
}

class Warnings {
public:
    void add(const Trade &trade, const char *problem) {
        std::ostringstream line;
        line << "symbol " << trade.symbol << " at " << trade.time << ": " << problem;
        std::lock_guard<std::mutex> guard(mutex_);
        lines_.push_back(line.str());
    }

    void print(size_t limit) {
        std::sort(lines_.begin(), lines_.end());
        for (size_t i = 0; i < std::min(limit, lines_.size()); i++) puts(lines_[i].c_str());
        printf("warnings %zu\n", lines_.size());
    }

private:
    std::mutex mutex_;
    std::vector<std::string> lines_;
};

} // namespace

int main(int argc, char **argv) {
    Options options = init_job("asof_join", argc, argv);
    size_t trade_count = options.bytes / BYTES_PER_TRADE;
    double clock = omp_get_wtime();

    std::vector<std::vector<Quote>> quotes(trade_count * QUOTES_PER_TRADE / QUOTES_PER_SYMBOL);
    parallel_for(quotes.size(), 8, [&](size_t begin, size_t end) {
        for (size_t symbol = begin; symbol < end; symbol++) {
            quotes[symbol].reserve(QUOTES_PER_SYMBOL);
            for (size_t tick = 0; tick < QUOTES_PER_SYMBOL; tick++) {
                uint64_t bits = random_at(options.seed, 0, symbol * QUOTES_PER_SYMBOL + tick);
                uint32_t bid = 10'000 + (bits >> 32) % 200, size = 1 + (bits >> 48) % 900;
                quotes[symbol].push_back({tick * TICK_NS + bits % TICK_NS, bid, bid + 1 + size % 9, size, 901 - size});
            }
        }
    });
    // Venues report late and in batches, so trades are in no useful order.
    std::vector<Trade> trades(trade_count);
    parallel_for(trade_count, 4096, [&](size_t begin, size_t end) {
        for (size_t i = begin; i < end; i++) {
            uint32_t symbol = uint32_t(skewed(random_at(options.seed, 1, i), quotes.size()));
            uint64_t time = below(random_at(options.seed, 2, i), QUOTES_PER_SYMBOL * TICK_NS);
            uint32_t bits = uint32_t(random_at(options.seed, 3, i));
            trades[i] = {time, symbol, 10'000 + bits % 210, 1 + (bits >> 24), bits % 13};
        }
    });
    report_phase("generate", lap(&clock));

    std::vector<int32_t> slippage(trade_count);
    Warnings warnings;
    parallel_for(trade_count, 512, [&](size_t begin, size_t end) {
        for (size_t i = begin; i < end; i++) {
            const Trade &trade = trades[i];
            const std::vector<Quote> &history = quotes[trade.symbol];
            auto after = std::upper_bound(history.begin(), history.end(), trade.time,
                                          [](uint64_t time, const Quote &quote) { return time < quote.time; });
            if (after == history.begin()) {
                warnings.add(trade, "traded before the first quote");
                continue;
            }
            const Quote &quote = *std::prev(after);
            slippage[i] = int32_t(trade.price) - int32_t(quote.bid + quote.ask) / 2;
        }
    });
    report_phase("join", lap(&clock));

    int64_t cost = 0;
    uint64_t digest = 0;
    for (size_t i = 0; i < trade_count; i++) {
        cost += int64_t(slippage[i]) * trades[i].size;
        digest += digest_pair(i, uint64_t(slippage[i]));
    }
    report_phase("total", lap(&clock));

    warnings.print(5);
    printf("cost %" PRId64 "\ndigest %016" PRIx64 "\n", cost, digest);
}
