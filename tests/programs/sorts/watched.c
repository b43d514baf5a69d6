// Sorts wide rows, and prints digests of every comparison and of the result. Usage: watched WIDTH:MIB...
// The last quarter of the rows is in its place from the start, and read-only. Each row knows its own address.
#define _GNU_SOURCE
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

enum { KEYS = 50000 };
typedef struct __attribute__((packed)) { const void *self; uint32_t number; } Head;
static size_t width;
static uint64_t comparisons;

// It lies at the row's end, and so often in another page than the head.
static uint32_t key_of(const char *row) {
    uint32_t key;
    return *(uint32_t *)memcpy(&key, row + width - sizeof key, sizeof key);
}

static int compare(const void *one, const void *other, void *rows) {
    for (const void **row = (const void *[]){one, other, NULL}; *row; row++) {
        if (((const Head *)*row)->self != *row) abort();
        comparisons = comparisons * 1099511628211 + ((const char *)*row - (char *)rows);
    }
    return key_of(one) - key_of(other);
}

int main(int count, char **words) {
    for (int word = 1; word < count; word++) {
        size_t bytes;
        if (sscanf(words[word], "%zu:%zu", &width, &bytes) != 2) return 2;
        bytes <<= 20;
        char *rows = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        const size_t length = bytes / width, settled = bytes / 4 * 3;
        for (size_t at = 0; at < length; at++) {
            const uint32_t key = (at + 1) * width > settled ? KEYS + at : random() % KEYS;
            *(Head *)(rows + at * width) = (Head){rows + at * width, at};
            memcpy(rows + (at + 1) * width - sizeof key, &key, sizeof key);
        }
        if (mprotect(rows + settled, bytes - settled, PROT_READ)) return 2;
        qsort_r(rows, length, width, compare, rows);
        uint64_t result = 0;
        for (size_t at = 0; at < length; at++) result = result * 1099511628211 + ((Head *)(rows + at * width))->number + key_of(rows + at * width);
        printf("%016lx %016lx\n", comparisons, result);
    }
}
