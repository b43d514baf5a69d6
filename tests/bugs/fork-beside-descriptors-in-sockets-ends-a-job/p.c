// Sends up to so many descriptors that nobody receives, and then forks with a heap that does not fit.
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

enum { HEAP_BYTES = 96 << 20, AT_ONCE = 100 };

int main(int count, char **arguments) {
    char *volatile heap = memset(malloc(HEAP_BYTES), 1, HEAP_BYTES);
    struct { struct cmsghdr header; int descriptors[AT_ONCE]; } rights = {{sizeof rights, SOL_SOCKET, SCM_RIGHTS}};
    struct msghdr message = {.msg_iov = &(struct iovec){"", 1}, .msg_iovlen = 1, .msg_control = &rights, .msg_controllen = sizeof rights};
    int pair[2], status;
    if (socketpair(AF_UNIX, SOCK_DGRAM, 0, pair)) return 2;
    for (int sent = 0; sent < atoi(arguments[1]); sent += AT_ONCE) sendmsg(pair[0], &message, MSG_DONTWAIT);
    if (fork() == 0) return heap[0] != 1;
    return wait(&status) < 0 || status;
}
