// Finds rings of accounts linked by large transfers: adjacency lists, then label propagation from a frontier.

#include "../../corpus/keys/keys.h"

#include <algorithm>
#include <atomic>
#include <mutex>
#include <numeric>
#include <vector>

namespace {

using Account = uint32_t;
using Graph = std::vector<std::vector<Account>>;

constexpr size_t TRANSFERS_PER_ACCOUNT = 15;
constexpr uint64_t LARGE_CENTS = 80'000, MAX_CENTS = 100'000;
constexpr size_t LOCKS = 4096;

struct Transfer {
    Account from, to;
    uint64_t cents, time;
};

// The transfers, and (measured) a list with its spare capacity, a label and the frontiers.
constexpr size_t BYTES_PER_ACCOUNT = TRANSFERS_PER_ACCOUNT * sizeof(Transfer) + 88;

Graph link_accounts(const std::vector<Transfer> &transfers, size_t account_count) {
    Graph graph(account_count);
    std::vector<std::mutex> locks(LOCKS);
    auto link = [&](Account from, Account to) {
        std::lock_guard<std::mutex> guard(locks[from % LOCKS]);
        graph[from].push_back(to);
    };
#pragma omp parallel for schedule(dynamic, 1024)
    for (size_t i = 0; i < transfers.size(); i++) {
        const Transfer &transfer = transfers[i];
        if (transfer.cents < LARGE_CENTS || transfer.from == transfer.to) continue;
        link(transfer.from, transfer.to);
        link(transfer.to, transfer.from);
    }
    return graph;
}

bool lower_to(std::atomic<Account> &label, Account value) {
    Account current = label.load();
    while (value < current)
        if (label.compare_exchange_weak(current, value)) return true;
    return false;
}

// Labels each account with the smallest account of its component.
std::vector<std::atomic<Account>> propagate(const Graph &graph) {
    std::vector<std::atomic<Account>> labels(graph.size());
    std::vector<std::atomic<bool>> queued(graph.size());
    std::vector<Account> frontier(graph.size());
    std::iota(frontier.begin(), frontier.end(), 0);
#pragma omp parallel for
    for (size_t v = 0; v < graph.size(); v++) {
        labels[v].store(Account(v), std::memory_order_relaxed);
        queued[v].store(true, std::memory_order_relaxed);
    }

    while (!frontier.empty()) {
        std::vector<Account> next;
#pragma omp parallel
        {
            std::vector<Account> found;
#pragma omp for schedule(dynamic, 256) nowait
            for (size_t i = 0; i < frontier.size(); i++) {
                Account v = frontier[i];
                queued[v] = false;
                Account label = labels[v];
                for (Account w : graph[v])
                    if (lower_to(labels[w], label) && !queued[w].exchange(true)) found.push_back(w);
            }
#pragma omp critical
            next.insert(next.end(), found.begin(), found.end());
        }
        frontier = std::move(next);
    }
    return labels;
}

} // namespace

int main(int argc, char **argv) {
    Options options = init_job("components", argc, argv);
    size_t account_count = options.bytes / BYTES_PER_ACCOUNT;
    double clock = omp_get_wtime();

    std::vector<Transfer> transfers(account_count * TRANSFERS_PER_ACCOUNT);
#pragma omp parallel for
    for (size_t i = 0; i < transfers.size(); i++) {
        transfers[i].from = Account(skewed(random_at(options.seed, 0, i), account_count));
        transfers[i].to = Account(skewed(random_at(options.seed, 1, i), account_count));
        transfers[i].cents = below(random_at(options.seed, 2, i), MAX_CENTS);
        transfers[i].time = i;
    }
    report_phase("generate", lap(&clock));

    Graph graph = link_accounts(transfers, account_count);
    report_phase("build", lap(&clock));

    auto labels = propagate(graph);
    report_phase("propagate", lap(&clock));

    std::vector<uint32_t> sizes(account_count);
    uint64_t digest = 0;
    for (size_t v = 0; v < account_count; v++) {
        sizes[labels[v]]++;
        digest += digest_pair(v, labels[v]);
    }
    size_t rings = std::count_if(sizes.begin(), sizes.end(), [](uint32_t size) { return size > 1; });
    uint32_t largest = *std::max_element(sizes.begin(), sizes.end());
    report_phase("count", lap(&clock));

    printf("rings %zu\nlargest %" PRIu32 "\ndigest %016" PRIx64 "\n", rings, largest, digest);
}
