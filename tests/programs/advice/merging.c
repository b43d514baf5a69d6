// Asks the kernel to merge equal pages (KSM), and counts the mappings that it may merge although userfaultfd protects them against writes.
// The argument says how it asks. With `before`, it then starts the other arguments, as systemd's MemoryKSM=yes does.
#include "positions.h"
#include <sys/prctl.h>

enum { SET_MEMORY_MERGE = 67, GET_MEMORY_MERGE = 68, BYTES = 160 * MIB };

// Of the mappings from `start` on, counts those with write protection, and those of them that are mergeable.
static void count_mappings(char *start, int *protected, int *mergeable) {
    FILE *list = fopen("/proc/self/smaps", "r");
    unsigned long low, high, is_heap = 0;
    *protected = *mergeable = 0;
    for (char line[512]; fgets(line, sizeof line, list);) {
        if (sscanf(line, "%lx-%lx", &low, &high) == 2) is_heap = low < (unsigned long)start + BYTES && high > (unsigned long)start;
        if (!is_heap || strncmp(line, "VmFlags", 7) || !strstr(line, " uw")) continue;
        *protected += 1;
        *mergeable += !!strstr(line, " mg");
    }
    fclose(list);
}

int main(int count, char **arguments) {
    const char *way = arguments[1];
    int status, protected, mergeable;
    if (!strcmp(way, "probe")) return puts(prctl(GET_MEMORY_MERGE, 0L, 0L, 0L, 0L) < 0 ? "unavailable" : "available"), 0;
    if (!strcmp(way, "before")) return prctl(SET_MEMORY_MERGE, 1L, 0L, 0L, 0L) || execvp(arguments[2], arguments + 2);

    char *heap = memset(map(BYTES), 1, BYTES);
    if (!strcmp(way, "itself")) CHECK(!prctl(SET_MEMORY_MERGE, 1L, 0L, 0L, 0L));
    if (!strcmp(way, "vfork")) {
        if (!vfork()) _exit(prctl(SET_MEMORY_MERGE, 1L, 0L, 0L, 0L));
        CHECK(wait(&status) > 0 && !status);
    }
    if (!strcmp(way, "worker")) {
        if (fork()) return wait(&status) < 0 || status;
        CHECK(!madvise(heap, BYTES, MADV_MERGEABLE));
        memset(map(16 * MIB), 1, 16 * MIB);
        // The worker adopts its highest lines first, in the background. Those were local in the parent.
        for (size_t at = BYTES; at > 0; at -= PAGE) heap[at - 1] = 2;
        for (protected = 0; !protected; usleep(10000)) count_mappings(heap, &protected, &mergeable);
    }
    count_mappings(heap, &protected, &mergeable);
    CHECK(protected > 0);
    printf("%d mergeable\n", mergeable);
}
