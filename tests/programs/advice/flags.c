// Fills 200 MiB that it has mapped with these further flags, or from /dev/zero if they are 0. Prints why it could not.
#include "positions.h"
#include <fcntl.h>

int main(int count, char **arguments) {
    become("worker");
    int flags = atoi(arguments[1]), file = flags ? -1 : open("/dev/zero", O_RDONLY);
    char *start = mmap(NULL, 200 * MIB, PROT_READ | PROT_WRITE, MAP_PRIVATE | (flags ? MAP_ANONYMOUS | flags : 0), file, 0);
    if (start == MAP_FAILED) return printf("%m\n"), 0;
    memset(start, 1, 200 * MIB);
    FILE *status = fopen("/proc/self/status", "r");
    long kib = 0;
    for (char line[200]; fgets(line, sizeof line, status);) sscanf(line, "VmHWM: %ld", &kib);
    puts(kib <= 96 << 10 ? "far" : "local");
}
