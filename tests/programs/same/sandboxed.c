// Forbids itself to touch its limits, as sandboxes do, and then recurses ten levels, on its main thread and on a new one.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
static long *table, words = 2000000, picks;
__attribute__((noinline)) long search(long depth) {
    long sum = 0;
    for (long i = 0; i < picks; i++) sum += table[((i + depth) * 0x9e3779b97f4a7c15 >> 20) % words];
    return depth ? sum ^ search(depth - 1) / 3 : 1;
}
static void *report(void *unused) { return printf("%ld\n", search(10)), unused; }
int main(int count, char **arguments) {
    picks = atol(arguments[1]), table = malloc(words * sizeof *table);
    for (long i = 0; i < words; i++) table[i] = i;
    struct sock_filter rules[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_prlimit64, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
    struct sock_fprog filter = {4, rules};
    if (count > 2 && (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, 2, &filter))) return 3;
    pthread_t thread;
    report(NULL), pthread_create(&thread, NULL, report, NULL), pthread_join(thread, NULL);
}
