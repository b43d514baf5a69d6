#include "billing.h"
#include "rng.h"

Tariff *generate_tariffs(uint64_t seed, size_t count) {
    Tariff *root = xcalloc(1, sizeof *root);
    root->per_minute = 45000; /* the rest of the world */
    for (size_t i = 0; i < count; i++) {
        Rng rng = rng_for(seed, 4, i);
        Tariff *node = root;
        for (size_t digits = 2 + rng_below(&rng, 5); digits; digits--) {
            Tariff **child = &node->next[rng_below(&rng, 10)];
            if (!*child) *child = xcalloc(1, sizeof **child);
            node = *child;
        }
        node->per_minute = 500 + rng_below(&rng, 30000);
        node->zone = 1 + rng_below(&rng, ZONES - 1);
    }
    return root;
}

const Tariff *longest_prefix(const Tariff *root, const char *number) {
    const Tariff *best = root;
    for (const Tariff *node = root; *number && (node = node->next[*number - '0']); number++)
        if (node->per_minute) best = node;
    return best;
}

void free_tariffs(Tariff *node) {
    if (!node) return;
    for (int d = 0; d < 10; d++) free_tariffs(node->next[d]);
    free(node);
}
