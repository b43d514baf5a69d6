#ifndef BILLING_H
#define BILLING_H

#include <stdbool.h>
#include <uthash.h>

#include "job.h"

enum { NUMBER_DIGITS = 12, ZONES = 64, CELLS = 60000 };

typedef struct {
    uint64_t id; /* never 0 */
    uint64_t caller;
    uint64_t imsi, imei;
    char switch_name[16], trunk_group[16];
    char dialled[NUMBER_DIGITS + 1];
    bool duplicate;
    uint16_t cell;
    uint32_t start, seconds;
} Call;

typedef struct {
    uint64_t number;
    uint32_t account;
    uint16_t increment; /* calls are rounded up to this many seconds */
    uint16_t off_peak_percent;
    uint64_t allowance, usage; /* thousandths of a cent */
    UT_hash_handle hh;
} Subscriber;

/* A trie of dialling prefixes. */
typedef struct Tariff {
    struct Tariff *next[10];
    uint32_t per_minute; /* thousandths of a cent; 0 if no tariff ends here */
    uint32_t zone;
} Tariff;

Call *generate_calls(uint64_t seed, size_t count, size_t subscribers);
Subscriber *generate_subscribers(uint64_t seed, size_t count, size_t accounts);
void free_subscribers(Subscriber *table);

Tariff *generate_tariffs(uint64_t seed, size_t count);
const Tariff *longest_prefix(const Tariff *root, const char *number);
void free_tariffs(Tariff *node);

/* Flags all but one copy of each call and returns how many were flagged. */
size_t flag_duplicates(Call *calls, size_t count);

#endif
