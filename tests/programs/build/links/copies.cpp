// Two files with a copy of one inline function each. The link takes that of the first, which is built with LOOSE.
#include <cstdio>
#include <vector>

// The stock compiler finds it too large to inline.
inline float total(const float *prices, size_t count) {
    volatile int spent = 0;
#pragma unroll
    for (int i = 0; i < 60; i++) spent = spent + i;
    float sum = 0;
    for (size_t at = 0; at < count; at++) sum += prices[at];
    return sum;
}

#ifdef LOOSE
auto *volatile taken = total;
#else
int main(int count, char **) {
    std::vector<float> prices(1000000, 1.1f);
    for (int part = 1; part < 4 + count; part++) printf("%a\n", total(prices.data(), prices.size() / part));
}
#endif
