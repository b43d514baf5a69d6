// Starts itself anew, and prints how that child ended. Arguments: the heap in MiB, and "fork" or "spawn".
#include <signal.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

extern char **environ;

static void ignore(int signal) {}

static void exit_with_7(void) {
    signal(SIGSYS, ignore);
    volatile long hidden = SYS_exit_group;
    long number = hidden;
    __asm__ volatile("syscall" : "+a"(number) : "D"(7) : "rcx", "r11", "memory");
}

int main(int count, char **arguments) {
    if (count == 1) return exit_with_7(), 0;
    size_t bytes = atol(arguments[1]) << 20;
    char *volatile data = memset(malloc(bytes), 4, bytes);
    char *child[] = {arguments[0], NULL};
    int status = data[0];
    if (!strcmp(arguments[2], "spawn")) {
        posix_spawn(&(pid_t){0}, child[0], NULL, NULL, child, environ);
    } else if (!fork()) {
        execv(child[0], child);
    }
    wait(&status);
    printf("%x\n", status);
}
