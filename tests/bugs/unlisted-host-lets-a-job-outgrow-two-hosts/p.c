// Asks for 200 MiB between two commands.
#include <stdlib.h>

int main(int count, char **words) {
    if (!malloc(16 << 20) || system(words[1])) return 1;
    void *volatile granted = malloc(200 << 20);
    return system(words[2]) != 0;
}
