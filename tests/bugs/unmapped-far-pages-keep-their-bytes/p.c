// Unmaps one page of a mapping, and asks in three ways whether that is there.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int argc, char **argv) {
    size_t bytes = atol(argv[1]) << 10;
    char *data = mmap(0, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), *hole = data + bytes / 2;
    int ends[2];
    unsigned char is_resident;
    memset(data, 7, bytes);
    if (pipe(ends) || munmap(hole, 4096)) return 2;
    int synced = msync(hole, 4096, MS_ASYNC), known = mincore(hole, 4096, &is_resident), sent = write(ends[1], hole, 1);
    printf("msync %d, mincore %d, write %d\n", synced, known, sent);
}
