// A child in a full cluster maps inherited memory anew, of which it has rewritten a part. The refusal must leave every byte as it was.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#define BYTES (48 << 20)
#define REWRITTEN_BYTES (16 << 20)

void *volatile filler;

static char *map(void *address, size_t bytes, int flags) {
    return mmap(address, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | flags, -1, 0);
}

int main(void) {
    char *volatile table = memset(map(NULL, BYTES, 0), 1, BYTES);
    if (fork()) {
        int status;
        wait(&status);
        return status != 0;
    }
    if (map(table, REWRITTEN_BYTES, MAP_FIXED) == MAP_FAILED) return 1;
    memset(table, 2, REWRITTEN_BYTES);
    for (size_t bytes = 16 << 20; bytes >= 2 << 20; bytes /= 2) {
        while ((filler = malloc(bytes))) {}
    }
    if (map(table, BYTES, MAP_FIXED) != MAP_FAILED) return 1;
    size_t wrong = 0;
    for (size_t at = 0; at < BYTES; at++) wrong += table[at] != (at < REWRITTEN_BYTES ? 2 : 1);
    printf("%zu wrong\n", wrong);
}
