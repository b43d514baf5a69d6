/* Becomes itself again by each kind of exec in turn, holding most of the lenders' memory each time. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { HELD_BYTES = 64 << 20 };
char *volatile held;

int main(int count, char **arguments) {
    int step = count > 1 ? atoi(arguments[1]) : 0;
    /* The lenders hear of the previous heap's end a moment after this program has started. */
    while (!(held = malloc(HELD_BYTES))) usleep(10000);
    memset(held, step, HELD_BYTES);
    printf("%d:%d ", step, count);
    fflush(stdout);

    char *self = arguments[0], next[] = {(char)('1' + step), 0}, *list[] = {self, next, NULL}, *empty[] = {NULL};
    if (getenv("LD_PRELOAD") || execl("/nowhere", "nowhere", NULL) != -1 || errno != ENOENT) return 1;
    switch (step) {
    case 0: execl(self, self, next, "3", "4", "5", "6", "7", NULL); break;
    case 1: execlp(self, self, next, NULL); break;
    case 2: execle(self, self, next, "3", "4", NULL, empty); break;
    case 3: execv(self, list); break;
    case 4: execve(self, list, NULL); break;
    case 5: execvp(self, list); break;
    case 6: fexecve(open(self, O_RDONLY | O_CLOEXEC), list, empty); break;
    case 7: return syscall(SYS_execve, self, list, empty) == -1 && errno == EPERM ? 0 : 2;
    }
    return 3;
}
