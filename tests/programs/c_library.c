// Loops that hand far records, picked at random, to the C library. Usage: c_library CASE MIB
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

typedef struct {
    char name[40], town[40], code[8], copy[40];
    uint32_t links[32];
} Account;

static Account *accounts;
static size_t count;

static uint64_t mix(uint64_t value) {
    value = (value ^ value >> 31) * 0x9e3779b97f4a7c15;
    return (value ^ value >> 29) * 0xbf58476d1ce4e5b9 >> 16;
}

static Account *pick(uint64_t seed) { return &accounts[mix(seed + 1) % count]; }

// Many links are equal to it, so their order shows.
static int by_low_bits(const void *a, const void *b) { return (int)(*(const uint32_t *)a % 4) - (int)(*(const uint32_t *)b % 4); }

__attribute__((noinline)) static uint64_t sort_lists(void) {
    uint64_t digest = 0;
    for (size_t turn = 0; turn < count / 2; turn++) {
        uint32_t *links = pick(turn)->links;
        qsort(links, turn % 13, sizeof *links, by_low_bits);
        digest += links[1];
    }
    return digest;
}

__attribute__((noinline)) static uint64_t print_names(void) {
    uint64_t digest = 0;
    for (size_t turn = 0; turn < count / 2; turn++) {
        char line[200];
        const Account *from = pick(3 * turn), *to = pick(3 * turn + 1), *by = pick(3 * turn + 2);
        int length = snprintf(line, sizeof line, "%s %u%% %-*s %.8s", from->name, from->links[0], 20, to->town, by->code);
        digest += length * line[turn % length];
    }
    return digest;
}

__attribute__((noinline)) static uint64_t copy_names(void) {
    for (size_t turn = 0; turn < count / 2; turn++) {
        if (turn % 2) strcpy(pick(2 * turn)->copy, pick(2 * turn + 1)->name);
        else strncpy(pick(2 * turn)->copy, pick(2 * turn + 1)->town, turn % 30);
    }
    return 0;
}

int main(int argc, char **argv) {
    count = (atol(argv[2]) << 20) / sizeof(Account);
    accounts = calloc(count, sizeof(Account));
    for (size_t at = 0; at < count; at++) {
        memset(accounts[at].name, 'a' + at % 26, at % 39), memset(accounts[at].town, 'A' + at % 23, at % 19);
        memset(accounts[at].code, '0' + at % 10, 8), memset(accounts[at].copy, '-', 40);
        for (int link = 0; link < 12; link++) accounts[at].links[link] = mix(at * 16 + link);
    }
    uint64_t digest = !strcmp(argv[1], "sort") ? sort_lists() : !strcmp(argv[1], "print") ? print_names() : copy_names();
    for (size_t at = 0; at < count; at++) digest = digest * 31 + accounts[at].copy[at % 40] + accounts[at].links[at % 12];
    printf("%016lx\n", digest);
}
