// A step of a pipeline, and the ways in which a program can start one.
//
//   tree work MIB      fills so much, and checks it
//   tree grow MIB      the same, in one block that grows by realloc
//   tree hold MIB FILE the same, but in between says its process id and waits for FILE to exist
//   tree use MIB FILE  the same, and checks it again and again while it waits
//   tree HOW MIB       has a child do the work, beside a heap of its own of that size
#define _GNU_SOURCE
#include <fcntl.h>
#include <spawn.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

static uint64_t *fill(uint64_t *words, size_t from, size_t to) {
    if (!words) puts("refused"), exit(3);
    for (uint64_t seed = getpid(); from < to; from++) words[from] = (from + seed) * 0x9e3779b97f4a7c15;
    return words;
}

static void check(volatile uint64_t *words, size_t count) {
    for (uint64_t index = 0, seed = getpid(); index < count; index++)
        if (words[index] != (index + seed) * 0x9e3779b97f4a7c15) puts("WRONG"), exit(1);
}

static int start(const char *how, char **arguments) {
    char command[4096];
    snprintf(command, sizeof command, "%s %s %s", arguments[0], arguments[1], arguments[2]);
    if (!strcmp(how, "system")) return system(command);
    if (!strcmp(how, "popen")) return pclose(popen(command, "w"));
    pid_t child;
    if (!strcmp(how, "spawn")) posix_spawnp(&child, arguments[0], NULL, NULL, arguments, environ);
    if (!strcmp(how, "vfork") && !vfork()) closefrom(3), execve(arguments[0], arguments, NULL), _exit(127);
    if (!strcmp(how, "fork") && !fork()) closefrom(3), execvp(arguments[0], arguments), _exit(127);
    if (!strcmp(how, "fexecve") && !fork()) fexecve(open(arguments[0], O_RDONLY | O_CLOEXEC), arguments, environ), _exit(127);
    int status = 1;
    wait(&status);
    return status;
}

int main(int argc, char **argv) {
    size_t count = (size_t)atoi(argv[2]) << 17, step = strcmp(argv[1], "grow") ? count : 1 << 14;
    uint64_t *words = NULL;
    for (size_t filled = 0; filled < count; filled += step) words = fill(realloc(words, 8 * (filled + step)), filled, filled + step);
    if (argc > 3) {
        printf("holding %d\n", getpid()), fflush(stdout);
        for (; access(argv[3], F_OK); usleep(1000))
            if (!strcmp(argv[1], "use")) check(words, count);
    } else if (strcmp(argv[1], "work") && strcmp(argv[1], "grow") && start(argv[1], (char *[]){argv[0], "work", argv[2], NULL})) {
        return 2;
    }
    check(words, count);
    puts("ok");
}
