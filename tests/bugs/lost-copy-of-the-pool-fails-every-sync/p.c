// A small heap, which never leaves the process. It syncs once for each line of its input.
#include <farside.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

int main(void) {
    char *volatile heap = malloc(4096);
    for (int round = 1; getchar() != EOF; round++) {
        memset(heap, round, 4096);
        printf("%d\n", farside_sync());
        fflush(stdout);
    }
}
