// Shows that a job is an ordinary process: it prints its pid, arguments and input, finds no child that it did not
// start, and ends with the status in its first argument, or with 42 on SIGUSR1.

#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

static void leave(int signal) { _exit(signal == SIGUSR1 ? 42 : 1); }

int main(int count, char **arguments) {
    signal(SIGUSR1, leave);
    printf("pid %d, %s\n", getpid(), waitpid(-1, NULL, WNOHANG) < 0 && errno == ECHILD ? "no children" : "a child");
    for (int i = 1; i < count; i++) printf("[%s]", arguments[i]);
    puts(" ready");
    fflush(stdout);
    for (int byte; (byte = getchar()) != EOF;) putchar(byte);
    fputs("done\n", stderr);
    return count > 1 ? atoi(arguments[1]) : 0;
}
