#include <string.h>

#include "billing.h"
#include "rng.h"

static uint64_t phone_number(size_t subscriber) { return 447000000000u + subscriber * 7; }

Call *generate_calls(uint64_t seed, size_t count, size_t subscribers) {
    Call *calls = xcalloc(count, sizeof *calls);
#pragma omp parallel for
    for (size_t i = 0; i < count; i++) {
        /* Switches send about one record in thirty again. */
        Rng resend = rng_for(seed, 1, i);
        size_t original = rng_below(&resend, 30) ? i : rng_below(&resend, i + 1);
        Rng rng = rng_for(seed, 2, original);
        Call *call = &calls[i];
        call->id = original + 1;
        call->caller = phone_number(rng_skewed(&rng, subscribers));
        if (rng_below(&rng, 200) == 0) call->caller++; /* a visitor from another network */
        call->imsi = 234000000000000u + call->caller;
        call->imei = mix(call->caller) % 1000000000000000u;
        strcpy(call->switch_name, rng_below(&rng, 2) ? "MSC-NORTH" : "MSC-SOUTH");
        strcpy(call->trunk_group, rng_below(&rng, 10) ? "TG-DIRECT" : "TG-BACKUP");
        uint64_t contact = hash2(call->caller, rng_below(&rng, 20));
        for (int d = 0; d < NUMBER_DIGITS; d++, contact /= 10)
            call->dialled[d] = (char)('0' + contact % 10);
        call->cell = rng_below(&rng, CELLS);
        call->start = rng_below(&rng, 30 * 86400);
        uint32_t longest = rng_below(&rng, 8) ? 180 : 3600;
        call->seconds = 1 + rng_below(&rng, longest);
    }
    return calls;
}

Subscriber *generate_subscribers(uint64_t seed, size_t count, size_t accounts) {
    static const uint16_t increments[] = {1, 6, 30, 60};
    Subscriber *table = NULL;
    for (size_t i = 0; i < count; i++) {
        Rng rng = rng_for(seed, 3, i);
        Subscriber *s = xcalloc(1, sizeof *s);
        s->number = phone_number(i);
        s->account = rng_skewed(&rng, accounts);
        s->increment = increments[rng_below(&rng, 4)];
        s->off_peak_percent = 50 + 10 * rng_below(&rng, 6);
        s->allowance = 50000 * rng_below(&rng, 5);
        HASH_ADD(hh, table, number, sizeof s->number, s);
    }
    return table;
}

void free_subscribers(Subscriber *table) {
    Subscriber *s = table;
    HASH_CLEAR(hh, table);
    while (s) {
        Subscriber *next = s->hh.next;
        free(s);
        s = next;
    }
}
