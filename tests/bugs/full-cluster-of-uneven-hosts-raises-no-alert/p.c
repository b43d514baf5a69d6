// Allocates until it is refused, and then runs a command.
#include <stdlib.h>

int main(int count, char **words) {
    while (malloc(8 << 20)) continue;
    return system(words[1]) != 0;
}
