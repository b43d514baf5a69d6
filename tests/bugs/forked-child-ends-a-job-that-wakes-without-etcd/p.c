// Fills a heap and forks. At a line of input, the "parent" or the "child" reads it.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>
char *volatile heap;
int main(int count, char **words) {
    memset(heap = malloc(96 << 20), 7, 96 << 20);
    if (!strcmp(words[1], fork() ? "parent" : "child")) {
        long wrong = 0;
        puts("ready"), fflush(stdout), getchar();
        for (long i = 0; i < 96 << 20; i += 4096) wrong += heap[i] != 7;
        printf("%ld wrong\n", wrong);
    } else if (!strcmp(words[1], "parent")) sleep(5);
    wait(NULL);
}
