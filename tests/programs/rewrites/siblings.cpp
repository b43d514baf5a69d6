// siblings MIB TYPE: gathers from a table of `long` or of `short`, with one template.
#include <cstdio>
#include <cstdlib>
#include <string>
#include <vector>

template <class T> [[gnu::noinline]] long total(const T *table, const unsigned *order, size_t count) {
    long sum = 0;
    for (size_t at = 0; at < count; at++) sum += table[order[at]];
    return sum;
}

template <class T> long run(size_t bytes) {
    std::vector<T> table(bytes / sizeof(T));
    std::vector<unsigned> order(bytes / 1024);
    for (size_t at = 0; at < table.size(); at++) table[at] = at % 9973;
    for (size_t at = 0; at < order.size(); at++) order[at] = (at * at * 0xbf58476d1ce4e5b9 >> 20) % table.size();
    return total(table.data(), order.data(), order.size());
}

int main(int, char **arguments) {
    printf("%ld\n", (arguments[2] == std::string("long") ? run<long> : run<short>)(atol(arguments[1]) << 20));
}
