// Has a static program count the pages of its arena that are neither present nor swapped, which means that they hold zeros.
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { PAGE = 4096, PAGES = 32 << 10 };
static uint64_t entries[PAGES];

int main(int count, char **words) {
    if (count == 2) {
        char *arena = mmap(0, PAGES * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), command[999];
        snprintf(command, sizeof command, "%s /proc/%d/pagemap %ld", words[1], getpid(), (long)memset(arena, 7, PAGES * PAGE));
        return !!system(command);
    }
    int untouched = 0;
    if (pread(open(words[1], O_RDONLY), entries, sizeof entries, atol(words[2]) / PAGE * 8) != sizeof entries) return 1;
    for (long page = 0; page < PAGES; page++) untouched += !(entries[page] >> 62);
    printf("%d\n", untouched);
}
