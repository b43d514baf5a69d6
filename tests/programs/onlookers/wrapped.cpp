// Counts the calls that the linker's --wrap brings it, which never include a library's own. Usage: wrapped ROWS
// It is built with -DWRAPPED=SYMBOL and -Wl,--wrap=SYMBOL, for a function of up to three words.
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <map>
#include <string>
#include <vector>

#define JOIN(prefix, name) prefix##name
#define NAMED(prefix, name) JOIN(prefix, name)

static volatile size_t calls;
extern "C" size_t NAMED(__real_, WRAPPED)(size_t, size_t, size_t);
extern "C" size_t NAMED(__wrap_, WRAPPED)(size_t a, size_t b, size_t c) {
    calls = calls + 1;
    return NAMED(__real_, WRAPPED)(a, b, c);
}

struct Row { int values[16]; char code[8]; std::string name; };
static int ascending(const void *a, const void *b) { return (*(int *)a > *(int *)b) - (*(int *)a < *(int *)b); }

int main(int, char **arguments) {
    std::vector<Row> rows(atol(arguments[1]));
    std::map<int, size_t> counts;
    size_t digest = 0;
    for (Row &row : rows) {
        for (int &value : row.values) value = (digest = digest * 6364136223846793005u + 1) >> 54;
        qsort(row.values, 16, sizeof(int), ascending);
        row.name.append("a name too long to lie in its string, ").append(arguments[1]);
        strncpy(row.code, row.name.c_str(), sizeof row.code);
        counts[row.values[0]] += row.code[2] + (row.name.compare(arguments[1]) > 0);
    }
    for (auto [value, count] : counts) digest = digest * 31 + value * count;
    printf("digest %zx, %zu calls\n", digest, calls);
}
