#include "records.hpp"
#include "rng.h"

namespace {

std::string word(uint64_t id, int syllables) {
    std::string text;
    for (uint64_t bits = hash2(id, syllables); syllables > 0; syllables--, bits /= 80) {
        text += "bcdfghklmnprstvz"[bits % 16];
        text += "aeiou"[bits / 16 % 5];
    }
    text[0] += 'A' - 'a';
    return text;
}

Record true_details(uint64_t seed, uint64_t person) {
    static const char *const domains[] = {"@mail.example", "@post.example", "@inbox.example"};
    static const char *const roads[] = {" Street", " Road", " Avenue"};
    Rng rng = rng_for(seed, 1, person);
    const std::string given = word(rng_skewed(&rng, 4000), 3);
    const std::string family = word(rng_skewed(&rng, 200000), 4 + person % 2);
    Record r;
    r.name = given + ' ' + family;
    r.email = given[0] + family + std::to_string(person % 1000) + domains[rng_below(&rng, 3)];
    r.phone = std::to_string(2000000000 + rng_below(&rng, 8000000000));
    r.postcode = 10000 + rng_skewed(&rng, 80000);
    r.street = std::to_string(1 + rng_below(&rng, 400)) + ' ';
    r.street += word(r.postcode * 64 + rng_below(&rng, 64), 4);
    r.street += roads[rng_below(&rng, 3)];
    return r;
}

// The slips that people make when they fill in a form.
void add_noise(Record &r, Rng &rng) {
    if (rng_below(&rng, 5) == 0) {
        const size_t at = rng_below(&rng, r.name.size() - 1);
        std::swap(r.name[at], r.name[at + 1]);
    }
    if (rng_below(&rng, 10) == 0) r.email.insert(r.email.find('@'), "+shop");
    if (rng_below(&rng, 6) == 0) r.email.clear();
    if (rng_below(&rng, 2) == 0) r.phone.insert(6, "-").insert(3, "-");
    if (rng_below(&rng, 4) == 0) r.phone.clear();
    if (rng_below(&rng, 8) == 0) r.street.insert(r.street.find(' '), ",");
}

} // namespace

Records generate(uint64_t seed, size_t count) {
    static const char *const sources[] = {
        "web shop: guest checkout form, with consent to service messages and order tracking",
        "loyalty scheme: paper application, keyed in at a store, with consent to postal offers",
        "call centre: details taken during a support call, with no consent to any marketing"};
    Records records(count);
#pragma omp parallel for
    for (size_t i = 0; i < count; i++) {
        Rng rng = rng_for(seed, 2, i);
        const size_t person = rng_below(&rng, 5) ? rng_below(&rng, count) : rng_skewed(&rng, count);
        Record &r = records[i] = true_details(seed, person);
        add_noise(r, rng);
        r.source = sources[rng_below(&rng, 3)];
        r.updated = rng_below(&rng, 3650);
        r.spend_cents = rng_below(&rng, 100000);
    }
    return records;
}
