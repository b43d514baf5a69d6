// rows MIB BYTES...: for each length of a row, gathers and scatters the rows of a matrix, and then moves some onto themselves.
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define PASS __attribute__((noinline)) static void

PASS gather(char *to, const char *from, const size_t *order, size_t rows, size_t bytes) {
    for (size_t row = 0; row < rows; row++) memcpy(to + row * bytes, from + order[row] * bytes, bytes);
}

PASS scatter(char *to, const char *from, const size_t *order, size_t rows, size_t bytes) {
    for (size_t row = 0; row < rows; row++) memmove(to + order[row] * bytes, from + row * bytes, bytes);
}

int main(int count, char **arguments) {
    size_t words = (size_t)atoi(arguments[1]) << 16;
    for (int argument = 2; argument < count; argument++) {
        size_t bytes = atoi(arguments[argument]), all = words * 8 / bytes, rows = all < words / 8 ? all : words / 8;
        uint64_t *matrix = malloc(words * 8), *picked = calloc(words, 8), sum = 0;
        size_t *order = malloc((rows + 1) * sizeof *order);
        for (size_t at = 0; at < words; at++) matrix[at] = at * 0x9e3779b97f4a7c15;
        for (size_t row = 0; row <= rows; row++) order[row] = (row * row * 0xbf58476d1ce4e5b9 >> 20) % all;
        gather((char *)picked, (char *)matrix, order, rows, bytes);
        scatter((char *)matrix, (char *)picked, order + 1, rows, bytes);
        for (size_t row = 0; row < 64; row++) order[row] = row;
        scatter((char *)matrix + 1, (char *)matrix, order, 64, bytes);
        scatter((char *)picked, (char *)picked + 1, order, 64, bytes);
        for (size_t at = 0; at < words; at++) sum = sum * 31 + matrix[at] + (picked[at] >> 3);
        printf("%zu: %016lx\n", bytes, sum);
        free(matrix), free(picked), free(order);
    }
}
