// With a command: makes 400 MiB, frees fifteen blocks of every sixteen, and runs the command.
// Without: asks for 300 MiB. Exits with 3 if that is refused.
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

enum { MIB = 1 << 20, BLOCKS = 400 };

int main(int count, char **words) {
    if (count == 1) return malloc(300 * MIB) ? 0 : 3;
    static void *blocks[BLOCKS];
    for (int i = 0; i < BLOCKS; i++) if (!(blocks[i] = malloc(MIB))) return 1;
    for (int i = 0; i < BLOCKS; i++) if (i % 16) free(blocks[i]);
    sleep(2);
    int status = system(words[1]);
    return WEXITSTATUS(status);
}
