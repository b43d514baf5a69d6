// Tarjan's search for strong components is a chain with two round trips for each vertex. Their numbers, and the rounding of igraph's PageRank, depend on
// its order. This finds the same order in a few sweeps of the edges, and at random touches only what it keeps for each vertex.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace farside {

class Components {
    // The next neighbours of a vertex that had not been seen when it was last refilled, the first one last; and the edge after them.
    struct Prospects {
        int next[3] = {-1, -1, -1}, edge;
    };
    // With more sweeps than this, the graph's paths are long, and so its own search is likely to stay near where it was.
    static constexpr int MOST_SWEEPS = 8;
    static constexpr int EDGES_SWEPT_PER_ROUND_TRIP = 4096;

    const int vertices, edges, *const firsts, *const heads;
    std::vector<int> parents, by_start, by_finish;
    int root = 0, current = 0, started = 0, finished = 0;

    int end_of(int vertex) const { return vertex + 1 < vertices ? firsts[vertex + 1] : edges; }

    __attribute__((always_inline)) void refill(Prospects &of, int end, const char *is_seen) const {
        Prospects fresh;
        int room = 3, edge = of.edge;
        for (int at = 3; at--;)
            if (of.next[at] >= 0 && !is_seen[of.next[at]]) fresh.next[--room] = of.next[at];
        for (; room && edge < end; edge++)
            if (!is_seen[heads[edge]]) fresh.next[--room] = heads[edge];
        fresh.edge = edge;
        of = fresh;
    }

    __attribute__((noinline)) void refill_all(Prospects *prospects, const char *is_seen) const {
        for (int vertex = 0; vertex < vertices; vertex++) refill(prospects[vertex], end_of(vertex), is_seen);
    }

    __attribute__((noinline)) void refill_one(Prospects &of, int end, const char *is_seen) const { refill(of, end, is_seen); }

    // Goes on with the search until it has made so many round trips. Returns whether it is done.
    __attribute__((noinline)) bool advance(Prospects *prospects, char *is_seen, int64_t trips) {
        while (finished < vertices) {
            int child = -1;
            if (finished == started) {
                while (is_seen[root]) root++;
                child = current = root;
            } else {
                for (int next : prospects[current].next)
                    if (next >= 0 && !is_seen[next]) child = next;
            }
            if (child >= 0) {
                is_seen[child] = true, parents[child] = current, by_start[started++] = current = child;
            } else if (prospects[current].edge == end_of(current)) {
                by_finish[finished++] = current, current = parents[current];
            } else if (trips--) {
                refill_one(prospects[current], end_of(current), is_seen);
            } else {
                return false;
            }
        }
        return true;
    }

    void search() {
        std::vector<Prospects> prospects(vertices);
        std::vector<char> is_seen(vertices);
        for (int vertex = 0; vertex < vertices; vertex++) prospects[vertex].edge = firsts[vertex];
        // Round trips may cost as much as a sweep before there is another, and more each time, so that sweeps stay few.
        int64_t trips = edges / EDGES_SWEPT_PER_ROUND_TRIP + 4;
        do refill_all(prospects.data(), is_seen.data());
        while (!advance(prospects.data(), is_seen.data(), trips += trips / 4));
    }

    // Of all that a vertex reaches, the root of its component finishes last. Finds when that is, unless it takes too many sweeps.
    bool find_roots(int *latest) const {
        for (int time = 0; time < vertices; time++) latest[by_finish[time]] = time;
        for (int sweep = 0; sweep < MOST_SWEEPS; sweep++) {
            bool has_changed = false;
            for (int vertex = 0; vertex < vertices; vertex++) {
                int time = latest[vertex];
                for (int edge = firsts[vertex], end = end_of(vertex); edge < end; edge++) time = std::max(time, latest[heads[edge]]);
                has_changed |= time != latest[vertex];
                latest[vertex] = time;
            }
            if (!has_changed) return true;
            for (int vertex : by_finish) latest[parents[vertex]] = std::max(latest[parents[vertex]], latest[vertex]);
            for (int time = vertices; time--;) latest[by_finish[time]] = latest[by_finish[latest[by_finish[time]]]];
        }
        return false;
    }

public:
    Components(int vertices, int edges, const int *firsts, const int *heads)
        : vertices(vertices), edges(edges), firsts(firsts), heads(heads), parents(vertices), by_start(vertices), by_finish(vertices) {}

    // Numbers the components in the order in which the search completes them. Returns how many there are, or 0.
    int number(int *labels) {
        search();
        if (!find_roots(labels)) return 0;
        std::vector<int> numbers(vertices);
        int count = 0;
        for (int time = 0; time < vertices; time++) numbers[time] = count, count += labels[by_finish[time]] == time;
        for (int vertex = 0; vertex < vertices; vertex++) labels[vertex] = numbers[labels[vertex]];
        return count;
    }

    // Lists the vertices as Tarjan's stack gives them up, and the place of each component downwards from `starts`. Returns how many there are, or 0.
    int list(int *order, int *starts) {
        search();
        std::vector<int> latest(vertices), places(vertices);
        if (!find_roots(latest.data())) return 0;
        for (int time : latest) places[time]++;
        int count = 0, place = 0;
        for (int &size : places)
            if (size) starts[-count++] = place, size = place += size;
        for (int vertex : by_start) order[--places[latest[vertex]]] = vertex;
        return count;
    }
};

}  // namespace farside
