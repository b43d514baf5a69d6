// hoarder MIB: holds every descriptor until its input ends, closes them, and asks for memory until it is granted.
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
    static int files[1024], count;
    static void *volatile block;
    while ((files[count] = dup(0)) >= 0) count++;
    puts("hoarding"), fflush(stdout), getchar();
    while (count) close(files[--count]);
    for (int left = atoi(argv[argc - 1]) / 2; left > 0;) (block = malloc(2 << 20)) ? left-- : usleep(100000);
    puts("granted");
}
