// Degrees of separation in a message log: a CSR built with atomics, then a frontier breadth-first search.

#include "../../corpus/keys/keys.h"

enum { AVERAGE_DEGREE = 16, BUFFER = 1024, UNSEEN = -1 };

typedef uint32_t Vertex;

typedef struct {
    Vertex from, to;
    uint64_t time;
} Message;

// The edges out of v go to targets[offsets[v]] up to targets[offsets[v + 1]].
typedef struct {
    size_t vertex_count;
    size_t *offsets;
    Vertex *targets;
} Graph;

// The log, the CSR, the depths and the queue.
static const size_t BYTES_PER_VERTEX =
    AVERAGE_DEGREE * (sizeof(Message) + sizeof(Vertex)) + sizeof(size_t) + sizeof(int) + sizeof(Vertex);

static Graph build_graph(const Message *messages, size_t count, size_t vertex_count) {
    size_t *offsets = allocate(vertex_count + 1, sizeof *offsets);
#pragma omp parallel for
    for (size_t i = 0; i < count; i++) {
#pragma omp atomic
        offsets[messages[i].from + 1]++;
    }
    for (size_t v = 0; v < vertex_count; v++) offsets[v + 1] += offsets[v];

    size_t *cursors = allocate(vertex_count, sizeof *cursors);
    memcpy(cursors, offsets, vertex_count * sizeof *cursors);
    Vertex *targets = allocate(count, sizeof *targets);
#pragma omp parallel for
    for (size_t i = 0; i < count; i++) {
        size_t slot;
#pragma omp atomic capture
        slot = cursors[messages[i].from]++;
        targets[slot] = messages[i].to;
    }
    free(cursors);
    return (Graph){vertex_count, offsets, targets};
}

static void flush(Vertex *queue, size_t *tail, const Vertex *buffer, size_t count) {
    size_t start = __atomic_fetch_add(tail, count, __ATOMIC_RELAXED);
    memcpy(queue + start, buffer, count * sizeof *buffer);
}

// Each level's frontier is a stretch of one queue, which threads extend from small buffers.
static void search(const Graph *graph, Vertex root, int *depth) {
#pragma omp parallel for
    for (size_t v = 0; v < graph->vertex_count; v++) depth[v] = UNSEEN;
    Vertex *queue = allocate(graph->vertex_count, sizeof *queue);
    size_t head = 0, tail = 0;
    queue[tail++] = root;
    depth[root] = 0;

    for (int level = 1; head < tail; level++) {
        size_t end = tail;
#pragma omp parallel
        {
            Vertex buffer[BUFFER];
            size_t buffered = 0;
#pragma omp for schedule(dynamic, 64) nowait
            for (size_t i = head; i < end; i++) {
                Vertex v = queue[i];
                for (size_t e = graph->offsets[v]; e < graph->offsets[v + 1]; e++) {
                    Vertex w = graph->targets[e];
                    if (__atomic_load_n(&depth[w], __ATOMIC_RELAXED) != UNSEEN) continue;
                    if (!__sync_bool_compare_and_swap(&depth[w], UNSEEN, level)) continue;
                    buffer[buffered++] = w;
                    if (buffered == BUFFER) {
                        flush(queue, &tail, buffer, buffered);
                        buffered = 0;
                    }
                }
            }
            flush(queue, &tail, buffer, buffered);
        }
        printf("depth %d vertices %zu\n", level - 1, end - head);
        head = end;
    }
    free(queue);
}

int main(int argc, char **argv) {
    Options options = init_job("bfs", argc, argv);
    size_t vertex_count = options.bytes / BYTES_PER_VERTEX, count = vertex_count * AVERAGE_DEGREE;
    double clock = omp_get_wtime();

    Message *messages = allocate(count, sizeof *messages);
#pragma omp parallel for
    for (size_t i = 0; i < count; i++) {
        messages[i].from = (Vertex)skewed(random_at(options.seed, 0, i), vertex_count);
        messages[i].to = (Vertex)skewed(random_at(options.seed, 1, i), vertex_count);
        messages[i].time = i;
    }
    report_phase("generate", lap(&clock));

    Graph graph = build_graph(messages, count, vertex_count);
    Vertex roots[] = {messages[0].from, messages[count - 1].from};
    free(messages);
    report_phase("build", lap(&clock));

    int *depth = allocate(vertex_count, sizeof *depth);
    for (size_t r = 0; r < sizeof roots / sizeof *roots; r++) {
        search(&graph, roots[r], depth);
        uint64_t digest = 0;
#pragma omp parallel for reduction(+ : digest)
        for (size_t v = 0; v < vertex_count; v++) digest += digest_pair(v, (uint64_t)depth[v]);
        printf("root %" PRIu32 " digest %016" PRIx64 "\n", roots[r], digest);
    }
    report_phase("search", lap(&clock));
    return 0;
}
