// A forked child becomes another user. It announces a fork of its own to the job, and asks for what that child would need.
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

enum { BIRTH = 3, DEVICE_WANTED = 4, NOBODY = 65534 };

int main(void) {
    char *volatile heap = memset(malloc(96 << 20), 1, 96 << 20);
    if (fork()) return wait(NULL) < 0;
    int ends[2], job = 3;
    for (struct ucred peer; getsockopt(job, SOL_SOCKET, SO_PEERCRED, &peer, &(socklen_t){sizeof peer}) || peer.pid != getppid();)
        if (++job == 1 << 16) return 2;
    if (setuid(NOBODY) || socketpair(AF_UNIX, SOCK_SEQPACKET, 0, ends)) return 2;
    long words[3] = {BIRTH};
    struct { struct cmsghdr head; int file; } rights = {{CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS}, ends[1]};
    struct msghdr message = {NULL, 0, &(struct iovec){words, sizeof words}, 1, &rights, sizeof rights};
    if (sendmsg(job, &message, 0) < 0 || close(ends[1]) || read(ends[0], words, sizeof words) <= 0) return puts("refused") < 0;
    words[0] = DEVICE_WANTED, rights.file = -1;
    if (write(ends[0], words, sizeof words) > 0) recvmsg(ends[0], &message, 0);
    puts(rights.file < 0 ? "refused" : "lent");
}
