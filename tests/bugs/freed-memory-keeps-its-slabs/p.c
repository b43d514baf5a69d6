// usage: p HOW
// Makes 400 MiB, gives back fifteen sixteenths, and asks for 300 MiB in one block. Exits with 3 if that is refused.
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { MIB = 1 << 20, BLOCKS = 400, KEPT = BLOCKS / 16 };

int main(int count, char **words) {
    const char *how = words[1];
    if (!strcmp(how, "munmap")) {
        char *start = mmap(NULL, BLOCKS * MIB, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        if (start == MAP_FAILED || munmap(start + KEPT * MIB, (BLOCKS - KEPT) * MIB)) return 1;
    } else {
        static void *blocks[BLOCKS];
        for (int i = 0; i < BLOCKS; i++) if (!(blocks[i] = malloc(MIB))) return 1;
        for (int i = 0; i < BLOCKS; i++) if (!strcmp(how, "scattered") ? i % 16 : i >= KEPT) free(blocks[i]);
    }
    for (int attempt = 0; attempt < 3; attempt++, sleep(1)) if (malloc(300 * MIB)) return 0;
    return 3;
}
