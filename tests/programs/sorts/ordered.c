// Sorts 128 MiB of rows that are in order already, or nearly. Its arguments are their width, and how many places late one may be.
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

static int compare(const void *one, const void *other) { return *(const int *)one - *(const int *)other; }

int main(int count, char **words) {
    const size_t width = atol(words[1]), length = (128 << 20) / width;
    char *rows = malloc(length * width);
    for (size_t at = 0; at < length; at++) *(int *)(rows + at * width) = at + rand() % (atoi(words[2]) + 1);
    qsort(rows, length, width, compare);
    uint64_t digest = 0;
    for (size_t at = 0; at < length; at++) digest = digest * 31 + *(int *)(rows + at * width);
    printf("%lx\n", digest);
}
