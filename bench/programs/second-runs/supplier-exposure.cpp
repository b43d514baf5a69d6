// Who depends on a supplier that has failed, at how many removes, and for how much of their purchases?
#include <boost/graph/breadth_first_search.hpp>
#include <boost/graph/compressed_sparse_row_graph.hpp>
#include <boost/range/iterator_range.hpp>
#include <cstdio>
#include <omp.h>
#include <vector>

#include "job.h"
#include "rng.h"

struct Trade {
    float cents;
};

using Firm = uint32_t;
using Graph = boost::compressed_sparse_row_graph<boost::bidirectionalS, boost::no_property, Trade, boost::no_property, Firm, uint64_t>;

constexpr size_t TRADES_PER_FIRM = 16, BYTES_PER_FIRM = 560, FAILED_FIRMS = 50, ROUNDS = 10;

// Edges lead from the seller to the buyer.
static Graph load(const Job &job, size_t firms) {
    std::vector<std::pair<Firm, Firm>> ends(firms * TRADES_PER_FIRM);
    std::vector<Trade> trades(ends.size());
#pragma omp parallel for
    for (size_t row = 0; row < ends.size(); row++) {
        Rng rng = rng_for(job.seed, 1, row);
        Firm buyer = rng_below(&rng, firms);
        // Firms are numbered by district, and most buy nearby.
        Firm seller = rng_below(&rng, 3) ? (buyer + rng_below(&rng, 20000)) % firms : rng_skewed(&rng, firms);
        ends[row] = {seller, buyer};
        trades[row].cents = 1 + rng_below(&rng, 100000);
    }
    phase_done("load");
    return Graph(boost::edges_are_unsorted_multi_pass, ends.begin(), ends.end(), trades.begin(), firms);
}

int main(int argc, char **argv) {
    Job job = job_start(argc, argv);
    omp_set_num_threads(job.threads);
    size_t firms = job.bytes / BYTES_PER_FIRM;
    const Graph graph = load(job, firms);
    phase_done("build");

    std::vector<Firm> failed;
    for (size_t at = 0; at < FAILED_FIRMS; at++) failed.push_back(hash2(job.seed, at) % firms);
    std::vector<uint32_t> removes(firms);
    std::vector<boost::default_color_type> colours(firms);
    boost::queue<Firm> queue;
    auto visitor = boost::make_bfs_visitor(boost::record_distances(removes.data(), boost::on_tree_edge()));
    boost::breadth_first_visit(graph, failed.begin(), failed.end(), queue, visitor, colours.data());
    phase_done("reach");

    std::vector<float> exposure(firms), next(firms);
    for (size_t round = 0; round < ROUNDS; round++) {
        for (Firm firm : failed) exposure[firm] = 1;
#pragma omp parallel for schedule(dynamic, 4096)
        for (size_t firm = 0; firm < firms; firm++) {
            float bought = 1, exposed = 0;
            for (auto trade : boost::make_iterator_range(in_edges(Firm(firm), graph))) {
                bought += graph[trade].cents;
                exposed += graph[trade].cents * exposure[source(trade, graph)];
            }
            next[firm] = exposed / bought;
        }
        exposure.swap(next);
    }
    phase_done("spread");

    uint64_t digest = 0, reached = 0;
    for (size_t firm = 0; firm < firms; firm++) {
        reached += colours[firm] != boost::white_color;
        digest += hash2(firm, uint64_t(exposure[firm] * 0x1p40) + removes[firm]);
    }
    printf("%lu of %zu firms are reached\ndigest %016lx\n", reached, firms, digest);
}
