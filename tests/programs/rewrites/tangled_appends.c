// tangled_appends MIB apart|within: appends structs, and then words, from random places of another array or of the same one.
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

typedef struct { uint64_t words[5]; } Record;
#define APPEND(name, Type)                                                                                     \
    __attribute__((noinline)) static void name(Type *to, const Type *from, const size_t *order, size_t rows) { \
        for (size_t row = 0; row < rows; row++) to[row] = from[order[row]];                                    \
    }
APPEND(gather_records, Record)
APPEND(gather_words, uint64_t)

int main(int count, char **arguments) {
    size_t words = (size_t)atoi(arguments[1]) << 17, rows = 400000;
    uint64_t *array = malloc(words * 8), *other = strcmp(arguments[2], "within") ? calloc(words, 8) : array, sum = 0;
    for (size_t at = 0; at < words; at++) array[at] = at * 0x9e3779b97f4a7c15;
    size_t *order = malloc(rows * sizeof *order);
    for (size_t row = 0; row < rows; row++) order[row] = (row * row * 0xbf58476d1ce4e5b9 >> 20) % (words / 5);
    gather_records((Record *)other, (Record *)array, order, rows);
    gather_words(other, array, order, rows);
    for (size_t at = 0; at < words; at++) sum = sum * 31 + other[at];
    printf("%016lx\n", sum);
}
