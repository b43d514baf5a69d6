// Resets an arena by zeroing only the pages that are present or swapped. Any other anonymous page reads as zeros already.
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { PAGE = 4096, PAGES = 32 << 10 };
static uint64_t entries[PAGES];

int main(void) {
    char *arena = mmap(0, PAGES * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    memset(arena, 7, PAGES * PAGE);
    int map = open("/proc/self/pagemap", O_RDONLY), stale = 0;
    if (syscall(SYS_pread64, map, entries, sizeof entries, (uintptr_t)arena / PAGE * 8) != sizeof entries) memset(entries, 255, sizeof entries);
    for (long page = 0; page < PAGES; page++)
        if (entries[page] >> 62) memset(arena + page * PAGE, 0, PAGE);
    for (long page = 0; page < PAGES; page++) stale += arena[page * PAGE] != 0;
    printf("%d\n", stale);
}
