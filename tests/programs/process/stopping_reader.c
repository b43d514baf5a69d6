// Without arguments: a job that names its heap, and checks that once its input has ended.
// With its output as arguments: a tool that stops all of the job's threads and then reads that heap, as py-spy does.
// With a third, the tool reads again and again, and is suspended meanwhile. The job must then fit its budget.
#define _GNU_SOURCE
#include <dirent.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ptrace.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

enum { HEAP = 160 << 20 };

// Whether the process has stopped with process_vm_readv as its last call.
static int has_stopped_in_a_read(pid_t tool) {
    char path[64], call[5] = "";
    waitpid(tool, NULL, WUNTRACED);
    sprintf(path, "/proc/%d/syscall", tool);
    FILE *file = fopen(path, "r");
    fgets(call, sizeof call, file);
    fclose(file);
    return !strcmp(call, "310 ");
}

// Suspends the tool, as Ctrl-Z would, for longer than a stuck one is given. True if it lives on.
static int survives_a_suspension(pid_t tool) {
    do {
        kill(tool, SIGCONT);
        usleep(50000);
        kill(tool, SIGSTOP);
    } while (!has_stopped_in_a_read(tool) && !kill(tool, 0));
    sleep(4);
    int lives = waitpid(tool, NULL, WNOHANG) == 0;
    kill(tool, SIGKILL);
    return lives;
}

static int be_the_tool(pid_t job, char *heap, int reads_for_ever) {
    static char copy[HEAP];
    char path[64];
    sprintf(path, "/proc/%d/task", job);
    DIR *threads = opendir(path);
    for (struct dirent *entry; (entry = readdir(threads));) {
        pid_t thread = atoi(entry->d_name);
        if (thread && ptrace(PTRACE_SEIZE, thread, 0, 0)) return 2;
        if (thread && (ptrace(PTRACE_INTERRUPT, thread, 0, 0) || waitpid(thread, NULL, __WALL) < 0)) return 3;
    }
    while (reads_for_ever) process_vm_readv(job, &(struct iovec){copy, 4096}, 1, &(struct iovec){heap, 4096}, 1, 0);
    return process_vm_readv(job, &(struct iovec){copy, HEAP}, 1, &(struct iovec){heap, HEAP}, 1, 0) != HEAP;
}

int main(int count, char **words) {
    pid_t tool = count == 4 ? fork() : 0;
    if (tool) return !survives_a_suspension(tool);
    if (count >= 3) return be_the_tool(atoi(words[1]), (char *)strtoul(words[2], NULL, 16), count == 4);
    char *volatile heap = memset(malloc(HEAP), 1, HEAP);
    dprintf(1, "%d %lx ready\n", getpid(), (unsigned long)heap);
    while (getchar() != EOF) {}
    return memchr(heap, 0, HEAP) != NULL;
}
