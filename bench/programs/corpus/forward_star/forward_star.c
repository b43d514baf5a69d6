// A graph whose edges are linked through an array, as they arrive. A search from one vertex, and then a sum over each list.

#include "../../corpus/keys/keys.h"

enum { EDGES_PER_VERTEX = 10 };

typedef struct {
    int to, next, cost;
} Edge;

int main(int argc, char **argv) {
    Options options = init_job("forward_star", argc, argv);
    int count = (int)(options.bytes / (EDGES_PER_VERTEX * sizeof(Edge) + 3 * sizeof(int))), edge_count = count * EDGES_PER_VERTEX;
    double clock = omp_get_wtime();

    int *head = allocate(count, sizeof *head);
    Edge *edges = allocate(edge_count, sizeof *edges);
    memset(head, -1, count * sizeof *head);
    for (int e = 0; e < edge_count; e++) {
        int from = (int)below(random_at(options.seed, 0, e), count);
        edges[e] = (Edge){(int)skewed(random_at(options.seed, 1, e), count), head[from], e % 100};
        head[from] = e;
    }
    report_phase("build", lap(&clock));

    int *hops = allocate(count, sizeof *hops), *queue = allocate(count, sizeof *queue), first = 0, last = 0;
    for (int source = 0; source < 4; source++) hops[queue[last++] = source] = 1;
    while (first < last) {
        int v = queue[first++];
        for (int e = head[v]; e != -1; e = edges[e].next) {
            if (!hops[edges[e].to]) hops[queue[last++] = edges[e].to] = hops[v] + 1;
        }
    }
    report_phase("search", lap(&clock));

    uint64_t digest = 0;
#pragma omp parallel for reduction(+ : digest)
    for (int v = 0; v < count; v++) {
        uint64_t cost = 0;
        for (int e = head[v]; e != -1; e = edges[e].next) cost += edges[e].cost * hops[edges[e].to];
        digest += digest_pair(v, cost);
    }
    report_phase("sum", lap(&clock));
    printf("reached %d\ndigest %016" PRIx64 "\n", last, digest);
    return 0;
}
