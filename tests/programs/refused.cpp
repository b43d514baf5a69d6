// Asks for more than the lenders have, in each of C's and C++'s ways, and then goes on.
#include <sys/mman.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <memory>
#include <new>
#include <vector>

constexpr size_t MIB = 1 << 20, TOO_MUCH = 4096 * MIB;

static void expect_refusal(const char *what, void *volatile result, void *refused = nullptr) {
    std::printf("%s %s\n", what, result == refused && errno == ENOMEM ? "refused" : "granted");
    errno = 0;
}

// Takes blocks until one is refused, and frees them all.
static bool runs_out(size_t block_bytes) {
    std::vector<std::unique_ptr<char[]>> blocks;
    try {
        while (blocks.size() * block_bytes < TOO_MUCH) blocks.emplace_back(new char[block_bytes]);
    } catch (const std::bad_alloc &) {
        return !blocks.empty();
    }
    return false;
}

int main() {
    char *kept = static_cast<char *>(std::memset(std::malloc(16 * MIB), 7, 16 * MIB));
    expect_refusal("malloc", std::malloc(TOO_MUCH));
    expect_refusal("calloc", std::calloc(TOO_MUCH, 1));
    expect_refusal("realloc", std::realloc(kept, TOO_MUCH));
    expect_refusal("mmap", mmap(nullptr, TOO_MUCH, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), MAP_FAILED);
    for (size_t block_bytes : {size_t{4096}, MIB, 8 * MIB}) std::printf("new %s\n", runs_out(block_bytes) ? "refused" : "granted");

    std::vector<char> after(64 * MIB, 3);
    std::printf("went on with %d and %d\n", *static_cast<volatile char *>(&kept[9 * MIB]), after[5]);
}
