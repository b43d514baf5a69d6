// See igraph_sweeps.h.

#include "igraph_sweeps.h"

#include <climits>
#include <numeric>
#include <utility>

#include "budget.hpp"
#include "core/exceptions.h"
#include "strong_components.hpp"

namespace {

using Number = igraph_int_t;
using Numbers = std::vector<Number>;

__attribute__((noinline)) void gather(Number *to, const Number *table, const Number *indices, Number count) {
    for (Number at = 0; at < count; at++) to[at] = table[indices[at]];
}

// A graph's index for one direction: the neighbours of a vertex are `ends[edges[at]]`, from `firsts[vertex]` on.
struct Side {
    igraph_neimode_t mode;
    igraph_vector_int_t igraph_t::*firsts, igraph_t::*edges, igraph_t::*ends;

    bool is_in(const igraph_t *graph, igraph_neimode_t modes) const { return modes & mode || !igraph_is_directed(graph); }
};
constexpr Side SIDES[] = {{IGRAPH_OUT, &igraph_t::os, &igraph_t::oi, &igraph_t::to}, {IGRAPH_IN, &igraph_t::is, &igraph_t::ii, &igraph_t::from}};

template <class Visit> __attribute__((noinline)) void keep_if(Numbers &vertices, Visit visit) {
    Number *kept = vertices.data();
    for (Number vertex : vertices) *kept = vertex, kept += visit(vertex);
    vertices.resize(kept - vertices.data());
}

// Visits the neighbours of all the `vertices`, once for each edge. Returns those at which `visit` said yes.
template <class Visit> Numbers spread(const igraph_t *graph, igraph_neimode_t mode, const Numbers &vertices, Visit visit) {
    constexpr size_t BLOCK = 1 << 18;
    Numbers found, block, edges;
    for (const Side &side : SIDES) {
        if (!side.is_in(graph, mode)) continue;
        auto flush = [&] {
            edges.resize(block.size());
            gather(edges.data(), VECTOR(graph->*side.edges), block.data(), block.size());
            gather(block.data(), VECTOR(graph->*side.ends), edges.data(), block.size());
            keep_if(block, visit);
            found.insert(found.end(), block.begin(), block.end());
            block.clear();
        };
        Numbers firsts(vertices.size()), ends(vertices.size());
        gather(firsts.data(), VECTOR(graph->*side.firsts), vertices.data(), vertices.size());
        gather(ends.data(), VECTOR(graph->*side.firsts) + 1, vertices.data(), vertices.size());
        for (size_t at = 0; at < vertices.size(); at++) {
            for (Number place = firsts[at]; place < ends[at]; place++) {
                block.push_back(place);
                if (block.size() == BLOCK) flush();
            }
        }
        flush();
    }
    std::sort(found.begin(), found.end());
    return found;
}

Number leader_of(Number *leaders, Number vertex) {
    while (leaders[vertex] != vertex) vertex = leaders[vertex] = leaders[leaders[vertex]];
    return vertex;
}

// Sets are merged as the edges are swept, and numbered by their first vertices.
__attribute__((noinline)) Number number_weak(const Number *from, const Number *to, Number edges, Number *leaders, Number vertices) {
    std::iota(leaders, leaders + vertices, Number(0));
    for (Number edge = 0; edge < edges; edge++) {
        const Number one = leader_of(leaders, leaders[from[edge]]), other = leader_of(leaders, leaders[to[edge]]);
        leaders[std::max(one, other)] = std::min(one, other);
    }
    Number count = 0;
    for (Number vertex = 0; vertex < vertices; vertex++) leaders[vertex] = leaders[vertex] == vertex ? count++ : leaders[leaders[vertex]];
    return count;
}

// Kosaraju's search finds them in the reverse of Tarjan's order. Returns 0 if it gives up.
Number number_strong(const igraph_t *graph, Number *labels) {
    const Number vertices = igraph_vcount(graph), edges = igraph_ecount(graph);
    if (std::max(vertices, edges) >= INT_MAX) return 0;
    std::vector<int> firsts(VECTOR(graph->os), VECTOR(graph->os) + vertices), heads, numbers(vertices);
    {
        Numbers ends(edges);
        gather(ends.data(), VECTOR(graph->to), VECTOR(graph->oi), edges);
        heads.assign(ends.begin(), ends.end());
    }
    const int count = farside::Components(vertices, edges, firsts.data(), heads.data()).number(numbers.data());
    std::transform(numbers.begin(), numbers.end(), labels, [count](int number) { return count - 1 - number; });
    return count;
}

}  // namespace

igraph_bool_t farside_is_far(const igraph_t *graph) { return farside::is_far(igraph_ecount(graph) * 4 * sizeof(Number)); }

igraph_error_t farside_components(const igraph_t *graph, igraph_connectedness_t mode, igraph_vector_int_t *membership,
                                  igraph_vector_int_t *sizes, igraph_int_t *count, igraph_bool_t *is_done) {
    IGRAPH_HANDLE_EXCEPTIONS_BEGIN;
    Numbers labels(igraph_vcount(graph));
    const Number found = mode == IGRAPH_STRONG ? number_strong(graph, labels.data())
                                               : number_weak(VECTOR(graph->from), VECTOR(graph->to), igraph_ecount(graph), labels.data(), labels.size());
    if (!(*is_done = found)) return IGRAPH_SUCCESS;
    if (count) *count = found;
    if (membership) std::copy(labels.begin(), labels.end(), VECTOR(*membership));
    if (sizes) {
        IGRAPH_CHECK(igraph_vector_int_resize(sizes, found));
        igraph_vector_int_null(sizes);
        for (Number label : labels) VECTOR(*sizes)[label]++;
    }
    IGRAPH_HANDLE_EXCEPTIONS_END;
    return IGRAPH_SUCCESS;
}

igraph_error_t farside_peel(const igraph_t *graph, igraph_neimode_t mode, igraph_vector_int_t *vector) {
    IGRAPH_HANDLE_EXCEPTIONS_BEGIN;
    Number *degrees = VECTOR(*vector);
    Numbers left(igraph_vcount(graph));
    std::iota(left.begin(), left.end(), Number(0));
    while (!left.empty()) {
        Number core = degrees[left[0]];
        for (Number vertex : left) core = std::min(core, degrees[vertex]);
        Numbers leaving;
        std::copy_if(left.begin(), left.end(), std::back_inserter(leaving), [=](Number vertex) { return degrees[vertex] == core; });
        while (!leaving.empty()) leaving = spread(graph, mode, leaving, [=](Number vertex) { return degrees[vertex] > core && --degrees[vertex] == core; });
        keep_if(left, [=](Number vertex) { return degrees[vertex] > core; });
    }
    IGRAPH_HANDLE_EXCEPTIONS_END;
    return IGRAPH_SUCCESS;
}

igraph_error_t farside_distances(const igraph_t *graph, igraph_neimode_t mode, igraph_int_t source, igraph_real_t *distances, igraph_int_t stride) {
    IGRAPH_HANDLE_EXCEPTIONS_BEGIN;
    std::vector<char> is_seen(igraph_vcount(graph));
    is_seen[source] = true;
    Numbers level{source};
    for (Number distance = 0; !level.empty(); distance++) {
        for (Number vertex : level) distances[vertex * stride] = distance;
        level = spread(graph, mode, level, [is_seen = is_seen.data()](Number vertex) { return !std::exchange(is_seen[vertex], true); });
    }
    IGRAPH_HANDLE_EXCEPTIONS_END;
    return IGRAPH_SUCCESS;
}

igraph_error_t farside_view_in_order(const igraph_t *graph, igraph_neimode_t mode, igraph_t *view, igraph_vector_int_t *room) {
    *view = *graph;
    if (!farside_is_far(graph)) return IGRAPH_SUCCESS;
    const Number edges = igraph_ecount(graph);
    IGRAPH_CHECK(igraph_vector_int_resize(room, edges * (1 + SIDES[0].is_in(graph, mode) + SIDES[1].is_in(graph, mode))));
    Number *const ramp = VECTOR(*room), *ends = ramp;
    std::iota(ramp, ramp + edges, Number(0));
    for (const Side &side : SIDES) {
        if (!side.is_in(graph, mode)) continue;
        gather(ends += edges, VECTOR(graph->*side.ends), VECTOR(graph->*side.edges), edges);
        view->*side.edges = igraph_vector_int_view(ramp, edges), view->*side.ends = igraph_vector_int_view(ends, edges);
    }
    return IGRAPH_SUCCESS;
}
