// Allocates 440 MiB in blocks of the given size. Exits with 3 if one is refused.
#include <stdlib.h>

int main(int count, char **words) {
    long bytes = atol(words[1]);
    for (long sum = 0; sum + bytes <= 440L << 20; sum += bytes)
        if (!malloc(bytes)) return 3;
}
