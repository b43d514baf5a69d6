#include <stdio.h>
#include <stdlib.h>

#if __has_include(<farside.h>)
#include <farside.h>
#elif defined(NEEDS_HEADER)
#error "farside.h was not found"
#else
static int farside_sync(void) { return 0; }
#endif

#include "tally.h"

int plugins;

int main(void) {
    size_t count = 1 << 20;
    uint64_t *values = malloc(count * sizeof *values);
#pragma omp parallel for
    for (size_t at = 0; at < count; at++) values[at] = scramble(at);
    printf("%lu, %d plugins, sync %d\n", tally(values, count), plugins, farside_sync());
    free(values);
}
