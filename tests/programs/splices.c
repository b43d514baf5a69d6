// Hands one page of each of many records to a pipe by vmsplice, goes on with its work, and reads the pipe at the end.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/uio.h>
#include <unistd.h>
int main(int argc, char **argv) {
    size_t records = 96, size = 2 << 20, sent = atoi(argv[1]);
    char *heap = aligned_alloc(4096, records * size), page[4096];
    int ends[2];
    if (!heap || pipe(ends) || fcntl(ends[1], F_SETPIPE_SZ, 1 << 20) < 0) return 9;
    for (size_t i = 0; i < records; i++) {
        memset(heap + i * size, i + 1, size);
        if (i < sent && vmsplice(ends[1], &(struct iovec){heap + i * size, 4096}, 1, 0) != 4096) return 9;
    }
    uint64_t sum = 0;
    for (size_t i = 0; i < records * size; i += 512) sum = sum * 3 + heap[i];
    for (size_t i = 0; i < sent; i++) {
        if (read(ends[0], page, 4096) != 4096) return 9;
        sum = sum * 3 + page[77];
    }
    printf("%lx\n", sum);
}
