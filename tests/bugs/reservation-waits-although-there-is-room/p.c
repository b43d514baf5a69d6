// Allocates so many MiB, and then runs a command.
#include <stdlib.h>

int main(int count, char **words) {
    for (int mib = 0; mib < atoi(words[1]); mib += 16)
        if (!malloc(16 << 20)) return 1;
    return system(words[2]) != 0;
}
