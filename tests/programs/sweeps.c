// sweeps MIB SECONDS: sums one field of a table of wide rows, again and again for that long. It fails if a sum is wrong.
#include <stdint.h>
#include <stdlib.h>
#include <time.h>

struct row {
    uint64_t amount, other[3];
};

__attribute__((noinline)) static uint64_t total(const struct row *rows, size_t count) {
    uint64_t sum = 0;
    for (size_t i = 0; i < count; i++) sum += rows[i].amount;
    return sum;
}

int main(int argc, char **argv) {
    size_t count = (atol(argv[1]) << 20) / sizeof(struct row);
    struct row *rows = malloc(count * sizeof *rows);
    uint64_t expected = 0;
    for (size_t i = 0; i < count; i++) {
        rows[i] = (struct row){(i * 0x9e3779b97f4a7c15 ^ i << 7) * 0xbf58476d1ce4e5b9};
        expected += rows[i].amount;
    }
    for (time_t end = time(NULL) + atoi(argv[2]); time(NULL) <= end;) {
        __asm__ volatile("" ::"r"(rows) : "memory");
        if (total(rows, count) != expected) return 1;
    }
}
