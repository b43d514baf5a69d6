// Two lists come from one allocation site. The first is freed, which leaves a gap in their arena, and then the second is walked.
#include <malloc.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

struct Node {
    struct Node *next;
    uint64_t value, unused[14];
};

int main(int count, char **arguments) {
    const size_t nodes = atol(arguments[1]);
    struct Node **all = malloc(2 * nodes * sizeof *all), **kept = all + nodes;
    for (size_t at = 0; at < 2 * nodes; at++) all[at] = malloc(sizeof **all);
    for (size_t at = 0; at < nodes; at++) {
        size_t next = (at + 2654435761) % nodes;
        kept[at]->next = next ? kept[next] : NULL;
        kept[at]->value = at;
    }
    for (size_t at = 0; at < nodes; at++) free(all[at]);
    malloc_trim(0);

    uint64_t digest = 0;
    for (const struct Node *node = kept[0]; node; node = node->next) digest = digest * 3 + node->value;
    printf("%lx\n", digest);
}
