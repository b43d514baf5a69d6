// Installs a filter that forbids only `reboot`, then limits its address space, and sees what threads and heap it gets.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>
static long *table, words = 2000000, picks;
static void *volatile block;
__attribute__((noinline)) long search(long depth) {
    long sum = 0;
    for (long i = 0; i < picks; i++) sum += table[((i + depth) * 0x9e3779b97f4a7c15 >> 20) % words];
    return depth ? sum ^ search(depth - 1) / 3 : 1;
}
static void *idle(void *unused) { return pause(), unused; }
int main(int count, char **arguments) {
    picks = atol(arguments[1]), table = malloc(words * sizeof *table);
    for (long i = 0; i < words; i++) table[i] = i;
    printf("%ld\n", search(10));
    if (count < 3) return 0;
    struct sock_filter rules[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_reboot, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
    struct sock_fprog filter = {4, rules};
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, 2, &filter)) return 3;
    if (setrlimit(*arguments[2] == 'd' ? RLIMIT_DATA : RLIMIT_AS, &(struct rlimit){2000L << 20, 2000L << 20})) return 4;
    int threads = 0;
    for (pthread_t thread; threads < 40 && !pthread_create(&thread, NULL, idle, NULL);) threads++;
    printf("%d %d\n", threads, (block = malloc(800 << 20)) != NULL);
}
