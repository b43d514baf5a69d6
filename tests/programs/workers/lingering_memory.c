// Forked children become the program that is named, which forks and sets its user. Meanwhile the memory that they have left lingers:
// as it does by itself after a child has allocated, and for certain while another process shares it.
#define _GNU_SOURCE
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

static void fill(size_t mib) {
    char *block = malloc(mib << 20);
    if (!block) exit(7);
    memset(block, 1, mib << 20);
    __asm__ volatile("" ::"r"(block) : "memory");
}

static int be_the_tool(void) {
    pid_t child = fork();
    if (child == 0) _exit(0);
    if (child < 0 || waitpid(child, NULL, 0) != child) return perror("fork"), 1;
    return setuid(geteuid() ? geteuid() : 65534) ? perror("setuid"), 1 : 0;
}

// Lives until the pipe's other end is closed, which is when the tool has ended.
static int share_memory(void *ends) {
    char byte;
    close(((int *)ends)[1]);
    return read(((int *)ends)[0], &byte, 1);
}

int main(int count, char **arguments) {
    static char stack[64 << 10];
    static int ends[2];
    if (count == 1) return be_the_tool();
    int failed = 0, status;
    fill(128);
    for (int round = 0; round < 12; round++) {
        pid_t child = fork();
        if (child == 0) {
            if (round % 2) fill(12);
            else if (pipe(ends) || clone(share_memory, stack + sizeof stack, CLONE_VM, ends) < 0) _exit(9);
            execl(arguments[1], "tool", NULL);
            _exit(8);
        }
        failed += waitpid(child, &status, 0) != child || status != 0;
    }
    printf("%d failed\n", failed);
}
