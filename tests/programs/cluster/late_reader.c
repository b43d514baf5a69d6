// Fills a heap, and waits for a line of input. Then a child reads the heap. It is forked "before" or "after" that line.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

enum { HEAP_BYTES = 96 << 20 };
static char *volatile heap;

static long count_wrong(void) {
    long wrong = 0;
    for (long at = 0; at < HEAP_BYTES; at += 4096) wrong += heap[at] != 7;
    return wrong;
}

static void await_line(void) {
    puts("ready");
    fflush(stdout);
    getchar();
}

int main(int count, char **words) {
    int forks_late = count > 1 && !strcmp(words[1], "after"), status;
    memset(heap = malloc(HEAP_BYTES), 7, HEAP_BYTES);
    if (forks_late) {
        // A first fork writes the heap back, so that the second needs no lender.
        if (!fork()) _exit(0);
        wait(NULL);
        await_line();
    }
    if (fork()) return wait(&status) < 0 || status;
    if (!forks_late) await_line();
    printf("%ld wrong\n", count_wrong());
}
