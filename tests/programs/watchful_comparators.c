// Short sorts, beside a heap of MIB, whose results show how qsort goes about its work. Usage: watchful_comparators MIB
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { COUNT = 20 };
char *heap;

static int by_coin(const void *a, const void *b) { return rand() % 3 - 1; }

static int numbers[COUNT], last_number;
static int number_of(int key) { return numbers[key] ?: (numbers[key] = ++last_number); }
static int by_first_sight(const void *a, const void *b) { return number_of(*(const int *)a) - number_of(*(const int *)b); }

// Its name points into itself, and so is right only while it keeps its place.
typedef struct { const char *name; char text[40]; } Record;
static int by_name(const void *a, const void *b) { return strcmp(((const Record *)a)->name, ((const Record *)b)->name); }

int main(int argc, char **argv) {
    size_t bytes = atol(argv[1]) << 20;
    heap = memset(malloc(bytes), 1, bytes);
    int cards[COUNT], keys[COUNT];
    Record records[COUNT];
    for (int at = 0; at < COUNT; at++) cards[at] = keys[at] = at, records[at] = (Record){records[at].text, {'a' + at * 7 % 26}};
    qsort(cards, COUNT, sizeof *cards, by_coin);
    qsort(keys, COUNT, sizeof *keys, by_first_sight);
    qsort(records, COUNT, sizeof *records, by_name);
    for (int at = 0; at < COUNT; at++) printf("%d %d %s\n", cards[at], keys[at], records[at].text);
}
