// Asks for more than the cluster has, and then runs a command.
#include <stdlib.h>

int main(int count, char **words) {
    char *small = malloc(100);
    *small = 1;
    return malloc(1000 << 20) || system(words[1]);
}
