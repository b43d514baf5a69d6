// Appends to many short lists, and then to one that moves to a new block of 512 KiB each time. It never needs more than 80 MiB.
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { LISTS = 40000 };
typedef struct {
    uint64_t *items, length, room;
} List;

static uint64_t mix(uint64_t x) {
    x = (x + 1) * 0x9e3779b97f4a7c15;
    return (x ^ x >> 32) * 0xbf58476d1ce4e5b9 >> 16;
}

__attribute__((noinline)) int append(List *lists, uint64_t rows, uint64_t long_rows, uint64_t spare) {
    for (uint64_t row = 0; row < rows + long_rows; row++) {
        List *list = lists + mix(row) % (row < rows ? LISTS : 1);
        if (list->length == list->room || row >= rows) {
            list->room = 2 * list->length + 1;
            uint64_t *moved = malloc(8 * list->room + (row < rows ? 0 : spare));
            if (!moved) return puts("refused");
            memcpy(moved, list->items, 8 * list->length);
            free(list->items);
            list->items = moved;
        }
        list->items[list->length++] = row;
    }
    return 0;
}

int main(int count, char **argv) {
    uint64_t sum = 0, ballast_bytes = 64 << 20;
    char *volatile ballast = memset(malloc(ballast_bytes), 1, ballast_bytes);
    List *lists = calloc(LISTS, sizeof(List));
    append(lists, atol(argv[1]), atol(argv[2]), 512 << 10);
    for (List *list = lists; list < lists + LISTS; list++)
        for (uint64_t at = 0; at < list->length; at++) sum = sum * 31 + list->items[at];
    printf("%lx\n", sum);
}
