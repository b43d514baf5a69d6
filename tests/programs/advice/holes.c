// Linux applies advice to all of a range that is mapped, and then reports any hole.
#include "positions.h"
#include <errno.h>

int main(void) {
    become("worker");
    crowd();
    size_t sizes[] = {MIB, 64 * MIB};
    char *areas[] = {memset(map(sizes[0]), 7, sizes[0]), memset(map(sizes[1]), 7, sizes[1])};
    become("child");
    for (int i = 0; i < 2; i++) {
        CHECK(!munmap(areas[i] + sizes[i] / 2, PAGE));
        CHECK(madvise(areas[i], sizes[i], MADV_DONTNEED) == -1 && errno == ENOMEM);
        CHECK(areas[i][0] == 0 && areas[i][sizes[i] - 1] == 0);
    }
    puts("done");
}
