// glibc's figures on the heap, and its pattern for new blocks.
#include "positions.h"
#include <malloc.h>

static size_t used_bytes(void) { return mallinfo2().uordblks + mallinfo2().hblkhd; }

int main(void) {
    static unsigned char *volatile blocks[20000];
    become("worker");
    size_t before = used_bytes();
    char *volatile large = malloc(64 * MIB);
    mallopt(M_PERTURB, 0x5a);
    for (int i = 0; i < 20000; i++) CHECK((blocks[i] = malloc(2000), blocks[i][1000] == 0xa5));
    CHECK(used_bytes() >= before + 64 * MIB + 20000 * 2000);
    free(blocks[9]), free(large);
    CHECK(blocks[9][1000] == 0x5a);
    for (int i = 10; i < 20000; i++) free(blocks[i]);
    CHECK(used_bytes() < before + 4 * MIB);
    puts("done");
}
