// Influence spreads along an unsorted list of edges. Vertices are structs that are read at one end and added to at the other.

#include "../../corpus/keys/keys.h"

enum { EDGES_PER_USER = 12, ROUNDS = 3 };

typedef struct {
    uint32_t from, to;
    float weight;
} Edge;

typedef struct {
    uint64_t score, incoming;
    uint32_t degree, country;
    uint64_t joined;
} User;

int main(int argc, char **argv) {
    Options options = init_job("edge_rank", argc, argv);
    size_t user_count = options.bytes / (sizeof(User) + EDGES_PER_USER * sizeof(Edge)), edge_count = user_count * EDGES_PER_USER;
    double clock = omp_get_wtime();

    Edge *edges = malloc(edge_count * sizeof *edges);
    User *users = malloc(user_count * sizeof *users);
    if (!edges || !users) return 1;
#pragma omp parallel for
    for (size_t e = 0; e < edge_count; e++) {
        edges[e].from = (uint32_t)(e / EDGES_PER_USER);
        edges[e].to = (uint32_t)skewed(random_at(options.seed, 0, e), user_count);
        edges[e].weight = (float)(1 + random_at(options.seed, 1, e) % 4) / 4;
    }
#pragma omp parallel for
    for (size_t u = 0; u < user_count; u++) users[u] = (User){.score = 1 << 20, .degree = EDGES_PER_USER, .country = u % 190, .joined = u};
    report_phase("generate", lap(&clock));

    for (int round = 0; round < ROUNDS; round++) {
#pragma omp parallel for
        for (size_t e = 0; e < edge_count; e++) {
            const User *source = &users[edges[e].from];
            uint64_t share = (uint64_t)((double)(source->score / source->degree) * edges[e].weight);
#pragma omp atomic
            users[edges[e].to].incoming += share;
        }
#pragma omp parallel for
        for (size_t u = 0; u < user_count; u++) {
            users[u].score = (1 << 17) + users[u].incoming * 7 / 8;
            users[u].incoming = 0;
        }
    }
    report_phase("rank", lap(&clock));

    uint64_t digest = 0;
    for (size_t u = 0; u < user_count; u++) digest += digest_pair(users[u].country, users[u].score);
    printf("digest %016" PRIx64 "\n", digest);
    return 0;
}
