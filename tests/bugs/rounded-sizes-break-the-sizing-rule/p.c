// usage: p malloc|mmap BYTES
// Makes 440 MiB in pieces of that size. Exits with 3 if one is refused.
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

int main(int count, char **words) {
    long bytes = atol(words[2]);
    for (long sum = 0; sum + bytes <= 440L << 20; sum += bytes)
        if (strcmp(words[1], "mmap") ? !malloc(bytes) : mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) == MAP_FAILED)
            return 3;
}
