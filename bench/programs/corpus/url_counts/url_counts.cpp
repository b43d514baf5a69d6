// Groups a web log by URL: millions of std::string keys in std::unordered_map, on std::thread.

#include "../../corpus/keys/keys.h"

#include <algorithm>
#include <string>
#include <thread>
#include <unordered_map>
#include <vector>

namespace {

constexpr size_t TOP = 10;
// Measured: a request with its URL and routing entry, and its share of the groups.
constexpr size_t BYTES_PER_REQUEST = 200;

struct Request {
    std::string url;
    uint32_t status;
    uint32_t bytes;
};

struct Totals {
    uint64_t hits = 0, errors = 0, bytes = 0;
};

using Table = std::unordered_map<std::string, Totals>;

template <typename Work> void on_threads(size_t count, Work work) {
    std::vector<std::thread> threads;
    for (size_t t = 0; t < count; t++) threads.emplace_back(work, t);
    for (std::thread &thread : threads) thread.join();
}

Request make_request(uint64_t seed, size_t row, size_t page_count) {
    static const char *const sections[] = {"news", "sport", "products/garden", "products/electronics", "help"};
    uint64_t page = skewed(random_at(seed, 0, row), page_count), bits = random_at(seed, 1, row);
    std::string url = "https://www.example.com/";
    url += sections[page % std::size(sections)];
    url += '/';
    url += std::to_string(mix(page) >> 16);
    return {std::move(url), bits % 50 ? 200u : 503u, uint32_t(bits >> 48)};
}

} // namespace

int main(int argc, char **argv) {
    Options options = init_job("url_counts", argc, argv);
    size_t threads = omp_get_max_threads(), count = options.bytes / BYTES_PER_REQUEST;
    double clock = omp_get_wtime();

    std::vector<Request> requests(count);
    on_threads(threads, [&](size_t t) {
        for (size_t i = count * t / threads; i < count * (t + 1) / threads; i++)
            requests[i] = make_request(options.seed, i, count);
    });
    report_phase("generate", lap(&clock));

    // routes[from][to] lists the requests that thread `from` found for thread `to`.
    std::vector<std::vector<std::vector<const Request *>>> routes(threads);
    on_threads(threads, [&](size_t t) {
        routes[t].resize(threads);
        for (size_t i = count * t / threads; i < count * (t + 1) / threads; i++)
            routes[t][std::hash<std::string>{}(requests[i].url) % threads].push_back(&requests[i]);
    });
    report_phase("route", lap(&clock));

    std::vector<Table> tables(threads);
    on_threads(threads, [&](size_t t) {
        for (const auto &from : routes) {
            for (const Request *request : from[t]) {
                Totals &totals = tables[t][request->url];
                totals.hits++;
                totals.errors += request->status >= 500;
                totals.bytes += request->bytes;
            }
        }
    });
    report_phase("group", lap(&clock));

    std::vector<const Table::value_type *> pages;
    uint64_t digest = 0;
    for (const Table &table : tables) {
        for (const auto &page : table) {
            pages.push_back(&page);
            digest += digest_pair(page.second.bytes, page.second.errors + (page.first.size() << 32));
        }
    }
    std::partial_sort(pages.begin(), pages.begin() + TOP, pages.end(), [](auto *a, auto *b) {
        return a->second.hits != b->second.hits ? a->second.hits > b->second.hits : a->first < b->first;
    });
    report_phase("rank", lap(&clock));

    for (size_t i = 0; i < TOP; i++) printf("%s hits %" PRIu64 "\n", pages[i]->first.c_str(), pages[i]->second.hits);
    printf("pages %zu\ndigest %016" PRIx64 "\n", pages.size(), digest);
}
