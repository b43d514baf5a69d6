// A daemon's start: it fills a heap and forks, and the parent "stays" or "exits". The child syncs at each line of its input.
#include <errno.h>
#include <farside.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>
char *volatile heap;
int main(int count, char **words) {
    memset(heap = malloc(96 << 20), 7, 96 << 20);
    if (fork()) return !strcmp(words[1], "stays") && wait(NULL) < 0;
    setbuf(stdout, NULL);
    puts("ready");
    for (int n = 0; getchar() == '\n'; n++) printf("sync %d: errno %d.\n", n, farside_sync() ? errno : 0);
}
