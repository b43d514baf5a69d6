// `mbind` is forbidden, pages are tested, and a job that has switched huge pages off starts programs while it evicts.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

static void *sweep(void *unused) {
    volatile char *table = malloc(120 << 20);
    for (;;)
        for (long at = 0; at < 120 << 20; at += 512) table[at]++;
}

int main(int count, char **words) {
    struct sock_filter code[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_mbind, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    if (count > 2) return prctl(PR_GET_THP_DISABLE, 0, 0, 0, 0);
    if (count > 1) {
        if (syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC, &(struct sock_fprog){4, code})) return 1;
        return execl(words[0], words[0], NULL);
    }
    prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
    // Asking for direct I/O is enough to have pages tested.
    open("/proc/self/stat", O_DIRECT);
    pthread_t thread;
    pthread_create(&thread, NULL, sweep, NULL);
    for (int round = 0; round < 300; round++) {
        int status;
        usleep(10000);
        if (!vfork()) execl(words[0], words[0], "tell", "it", NULL), _exit(0);
        if (wait(&status) > 0 && status == 0) _exit(3);
    }
    _exit(0);
}
