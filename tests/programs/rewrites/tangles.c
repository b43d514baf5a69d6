// tangles MIB apart|within BYTES...: copies rows from one matrix to another, or within one, in three ways; and then words and structs, whose stores are appends.
// One row in 500 is among the last few that were written, so a stale copy or a late store changes the sum.
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define PASS(name, to_row, from_row)                                                                                        \
    __attribute__((noinline)) static void name(char *to, const char *from, const size_t *order, size_t rows, size_t bytes) { \
        for (size_t row = 0; row < rows; row++) memmove(to + (to_row) * bytes, from + (from_row) * bytes, bytes);           \
    }
PASS(gather, row, order[row])
PASS(scatter, order[row], row)
PASS(shuffle, order[row], order[rows + row])

typedef struct { uint64_t words[5]; } Record;
#define APPEND(name, Type)                                                                                    \
    __attribute__((noinline)) static void name(Type *to, const Type *from, const size_t *order, size_t rows) { \
        for (size_t row = 0; row < rows; row++) to[row] = from[order[row]];                                    \
    }
APPEND(gather_words, uint64_t)
APPEND(gather_records, Record)

// Each loop overwrites some of what the last has written, so each has a sum of its own.
__attribute__((noinline)) static void print_sum(const uint64_t *matrix, const uint64_t *other, size_t words) {
    uint64_t sum = 0;
    for (size_t at = 0; at < words; at++) sum = sum * 31 + matrix[at] + (other[at] >> 3);
    printf("%016lx\n", sum);
}

int main(int count, char **arguments) {
    size_t words = (size_t)atoi(arguments[1]) << 17;
    int is_within = !strcmp(arguments[2], "within");
    uint64_t *matrix = malloc(words * 8), *other = is_within ? matrix : calloc(words, 8);
    for (size_t at = 0; at < words; at++) matrix[at] = at * 0x9e3779b97f4a7c15;
    for (int argument = 3; argument < count; argument++) {
        size_t bytes = atoi(arguments[argument]), all = words * 8 / bytes, rows = all < 100000 ? all - 4 : 100000 - 4;
        size_t *order = malloc(2 * rows * sizeof *order);
        for (size_t row = 0; row < 2 * rows; row++) order[row] = (row * row * 0xbf58476d1ce4e5b9 >> 20) % all;
        for (size_t row = 4; row < rows; row += 500) order[row] = row + row % 7 - 3, order[rows + row] = order[row - 1 - row % 3];
        gather((char *)other, (char *)matrix, order, rows, bytes), print_sum(matrix, other, words);
        scatter((char *)matrix, (char *)other, order, rows, bytes), print_sum(matrix, other, words);
        shuffle((char *)other, (char *)matrix, order, rows, bytes), print_sum(matrix, other, words);
        if (bytes >= sizeof(Record)) {
            gather_words(other, matrix, order, rows), print_sum(matrix, other, words);
            gather_records((Record *)other, (Record *)matrix, order, rows), print_sum(matrix, other, words);
        }
        free(order);
    }
}
