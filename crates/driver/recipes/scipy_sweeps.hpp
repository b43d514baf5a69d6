// scipy's strong components and shortest paths are chains of round trips. For a graph that does not fit in the budget, these find
// the same by sweeps of its edges. They give up on a graph with long paths.
#pragma once

#include <climits>

#include "budget.hpp"
#include "strong_components.hpp"

namespace farside {

// Returns how many components there are, or 0.
template <class Index> int strong_components(const Index *indices, const Index *firsts, int vertices, int *labels) try {
    const ptrdiff_t edges = firsts[vertices];
    if (!is_far(edges * sizeof(Index)) || edges >= INT_MAX) return 0;
    // scipy stacks a vertex's neighbours, and so visits the last one first.
    std::vector<int> narrow_firsts(firsts, firsts + vertices), heads(edges);
    for (int vertex = 0; vertex < vertices; vertex++) std::reverse_copy(indices + firsts[vertex], indices + firsts[vertex + 1], heads.data() + firsts[vertex]);
    return Components(vertices, edges, narrow_firsts.data(), heads.data()).number(labels);
} catch (const std::bad_alloc &) {
    return 0;
}

// One of Cython's views of a vector.
template <class T> struct View {
    char *start;
    ptrdiff_t length, stride;
    template <class Cythons> View(const Cythons &view) : start(view.data), length(view.shape[0]), stride(view.strides[0]) {}
    T &operator[](ptrdiff_t at) const { return *(T *)(start + at * stride); }
};

struct Edges {
    View<double> weights;
    View<int> heads, firsts;
};

// Follows the edges of the vertices that have the `mark`, which they lose. Those that come nearer get all marks. Returns whether any had it.
__attribute__((noinline)) inline bool relax(Edges edges, char *marks, char mark, double *distances, double limit) {
    bool has_any = false;
    for (ptrdiff_t vertex = 0; vertex < edges.firsts.length - 1; vertex++) {
        if (!(marks[vertex] & mark)) continue;
        marks[vertex] ^= mark, has_any = true;
        const double own = distances[vertex];
        for (int edge = edges.firsts[vertex], end = edges.firsts[vertex + 1]; edge < end; edge++) {
            const int head = edges.heads[edge];
            const double distance = own + edges.weights[edge];
            if (distance <= limit && distance < distances[head]) distances[head] = distance, marks[head] = ~0;
        }
    }
    return has_any;
}

// A distance is the least of its paths' rounded sums, whatever the order in which edges are tried. Returns whether it has found them all.
template <class Any>
bool shortest_distances(Any sources, Any weights, Any heads, Any firsts, Any back_weights, Any back_heads, Any back_firsts, Any answers, double limit) try {
    constexpr int MOST_SWEEPS = 128;
    const View<int> starts(sources);
    const View<double> answer(answers);
    const Edges forth{weights, heads, firsts}, back{back_weights, back_heads, back_firsts};
    if (!is_far((forth.heads.length + back.heads.length) * (sizeof(int) + sizeof(double)))) return false;
    std::vector<double> distances(answer.length, __builtin_inf());
    std::vector<char> marks(answer.length);
    for (ptrdiff_t at = 0; at < starts.length; at++) distances[starts[at]] = 0, marks[starts[at]] = ~0;
    for (int sweep = 0; sweep < MOST_SWEEPS; sweep++) {
        if (relax(forth, marks.data(), 1, distances.data(), limit) | relax(back, marks.data(), 2, distances.data(), limit)) continue;
        for (ptrdiff_t vertex = 0; vertex < answer.length; vertex++) answer[vertex] = distances[vertex];
        return true;
    }
    return false;
} catch (const std::bad_alloc &) {
    return false;
}

}  // namespace farside
