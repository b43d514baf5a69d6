// Digests the very values that `memcmp` and `strcmp` return.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

int compare(const void *, const void *, size_t), compare_texts(const char *, const char *);

static long pairs;

// glibc's `memcmp` for AVX2 gives only the sign if its two addresses, or-ed, lie in a page's last 32 bytes. No key does.
#define KEY(index) (keys + ((index) % count * 8 & ~32L))

#define CASE(name, result) \
    __attribute__((noinline)) void name(const char *keys, long count) { \
        unsigned long digest = 0; \
        for (long at = 0; at < pairs; at++) { \
            const char *one = KEY(at * 1000003), *other = KEY(at); \
            digest = digest * 31 + (result); \
        } \
        printf(#name " %lx\n", digest); \
    }

CASE(apart, compare(one, other, 8))
CASE(texts, compare_texts("a", "z") + *one)
CASE(fixed, memcmp(one, other, 8))
CASE(unrolled, ({ int sum = 0; for (int bytes = 4; bytes <= 8; bytes++) sum += memcmp(one, other, bytes); sum; }))

int main(int argc, char **words) {
    long count = atol(words[1]);
    pairs = atol(words[2]);
    unsigned long seed = 1;
    char *keys = aligned_alloc(64, count * 8);
    for (long at = 0; at < count * 8; at++) keys[at] = 'a' + ((seed = seed * 6364136223846793005 + 1) >> 60);
    apart(keys, count), texts(keys, count), fixed(keys, count), unrolled(keys, count);
}
