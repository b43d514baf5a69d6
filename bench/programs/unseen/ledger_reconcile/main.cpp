// Reconciles the payments ledger with the clearing house's statement files by
// payment reference, and ranks counterparties by unexplained amount.
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <charconv>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <mutex>
#include <thread>
#include <unordered_map>
#include <vector>

#include "../common/job.hpp"

namespace fs = std::filesystem;

struct Posting {
    std::string counterparty;
    int64_t cents;
    int value_day;
    bool cleared = false;
};

struct Breaks {
    int64_t matched = 0, late = 0, wrong_amount = 0, unknown = 0, uncleared = 0;
    std::unordered_map<std::string, int64_t> exposure;
};

constexpr size_t kBooks = 96;  // one ledger book and one statement file per settlement window
using Book = std::unordered_map<std::string, Posting>;

struct TempDir {
    fs::path path = fs::temp_directory_path() / ("ledger_reconcile." + std::to_string(getpid()));
    TempDir() { fs::create_directory(path); }
    ~TempDir() { std::error_code ec; fs::remove_all(path, ec); }
    fs::path statement(size_t book) const { return path / ("statement-" + std::to_string(book) + ".txt"); }
};

template <class F>
static void for_each_book(int threads, F fn) {
    std::atomic<size_t> next{0};
    std::vector<std::thread> pool;
    for (int t = 0; t < threads; t++)
        pool.emplace_back([&] { for (size_t b; (b = next++) < kBooks;) fn(b); });
    for (auto& t : pool) t.join();
}

static std::string reference(uint64_t payment) { return "E2E" + std::to_string(Rng::mix(payment + 1)); }

static Posting posting(uint64_t seed, uint64_t payment) {
    Rng rng(seed, payment);
    return {"BANK" + std::to_string(1000 + rng.skewed(4000, 9)) + "XXX", int64_t(100 + rng.skewed(5000000, 12)),
            int(rng.below(28))};
}

static bool match_statement(const fs::path& file, Book& book, Breaks& breaks) {
    std::ifstream in(file);
    std::string ref, party, rest;
    while (std::getline(in, ref, '|') && std::getline(in, party, '|') && std::getline(in, rest)) {
        int64_t cents = 0;
        int day = 0;
        const char* end = rest.data() + rest.size();
        const char* bar = std::from_chars(rest.data(), end, cents).ptr;
        if (bar == end) return false;
        std::from_chars(bar + 1, end, day);
        auto it = book.find(ref);
        if (it == book.end() || it->second.cleared) {
            breaks.unknown++;
            breaks.exposure[party] += cents;
            continue;
        }
        Posting& p = it->second;
        p.cleared = true;
        if (p.cents != cents) {
            breaks.wrong_amount++;
            breaks.exposure[party] += std::abs(p.cents - cents);
        } else if (day > p.value_day + 1) breaks.late++;
        else breaks.matched++;
    }
    return in.eof();
}

int main(int argc, char** argv) {
    const Options opt(argc, argv);
    PhaseTimer timer;
    const size_t per_book = opt.mb * 5800 / kBooks;
    TempDir dir;
    std::atomic<bool> failed{false};

    for_each_book(opt.threads, [&](size_t b) {
        Rng rng(opt.seed + 1, b);
        std::vector<uint64_t> order(per_book);
        for (size_t i = 0; i < per_book; i++) {
            size_t j = rng.below(i + 1);
            order[i] = order[j];
            order[j] = b * per_book + i;
        }
        std::ofstream out(dir.statement(b));
        for (uint64_t payment : order) {
            uint64_t fault = rng.below(1000);
            if (fault < 8) continue;
            Posting p = posting(opt.seed, payment);
            if (fault < 14) p.cents += 1 + rng.below(2500);
            out << reference(fault >= 996 ? rng.next() : payment) << '|' << p.counterparty << '|' << p.cents << '|'
                << p.value_day + rng.skewed(4, 3) << '\n';
        }
        if (!out.flush()) failed = true;
    });
    timer.done("fetch_statements");

    std::vector<Book> ledger(kBooks);
    for_each_book(opt.threads, [&](size_t b) {
        ledger[b].reserve(per_book);
        for (uint64_t p = b * per_book; p < (b + 1) * per_book; p++) ledger[b].emplace(reference(p), posting(opt.seed, p));
    });
    timer.done("load_ledger");

    Breaks total;
    std::mutex total_mutex;
    for_each_book(opt.threads, [&](size_t b) {
        Breaks breaks;
        if (!match_statement(dir.statement(b), ledger[b], breaks)) failed = true;
        for (const auto& [ref, p] : ledger[b])
            if (!p.cleared) {
                breaks.uncleared++;
                breaks.exposure[p.counterparty] += p.cents;
            }
        std::lock_guard lock(total_mutex);
        total.matched += breaks.matched;
        total.late += breaks.late;
        total.wrong_amount += breaks.wrong_amount;
        total.unknown += breaks.unknown;
        total.uncleared += breaks.uncleared;
        for (const auto& [party, cents] : breaks.exposure) total.exposure[party] += cents;
    });
    timer.done("match");
    for_each_book(opt.threads, [&](size_t b) { Book().swap(ledger[b]); });
    timer.done("close_books");
    if (failed) {
        std::cerr << "I/O error under " << dir.path << '\n';
        return 1;
    }

    std::vector<std::pair<int64_t, std::string>> worst;
    for (const auto& [party, cents] : total.exposure) worst.emplace_back(cents, party);
    std::sort(worst.rbegin(), worst.rend());
    worst.resize(std::min<size_t>(worst.size(), 5));
    std::cout << "matched " << total.matched << " late " << total.late << " wrong_amount " << total.wrong_amount
              << " unknown " << total.unknown << " uncleared " << total.uncleared << '\n';
    for (const auto& [cents, party] : worst) std::cout << party << ' ' << cents << '\n';
}
