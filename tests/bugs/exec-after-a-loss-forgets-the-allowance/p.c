// Runs a command, and becomes itself again. Then it prints how many MiB it is granted.
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int count, char **words) {
    if (count > 1) return system(words[1]) || execl(words[0], words[0], NULL);
    int mib = 0;
    while (malloc(8 << 20)) mib += 8;
    printf("%d\n", mib);
}
