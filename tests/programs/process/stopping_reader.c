// Without arguments: a job that names its heap, and checks that once its input has ended.
// With its output as arguments: a tool that stops all of the job's threads and then reads that heap, as py-spy does.
#define _GNU_SOURCE
#include <dirent.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ptrace.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

enum { HEAP = 160 << 20 };

static int be_the_tool(pid_t job, char *heap) {
    static char copy[HEAP];
    char path[64];
    sprintf(path, "/proc/%d/task", job);
    DIR *threads = opendir(path);
    for (struct dirent *entry; (entry = readdir(threads));) {
        pid_t thread = atoi(entry->d_name);
        if (thread && ptrace(PTRACE_SEIZE, thread, 0, 0)) return 2;
        if (thread && (ptrace(PTRACE_INTERRUPT, thread, 0, 0) || waitpid(thread, NULL, __WALL) < 0)) return 3;
    }
    return process_vm_readv(job, &(struct iovec){copy, HEAP}, 1, &(struct iovec){heap, HEAP}, 1, 0) != HEAP;
}

int main(int count, char **words) {
    if (count == 3) return be_the_tool(atoi(words[1]), (char *)strtoul(words[2], NULL, 16));
    char *volatile heap = memset(malloc(HEAP), 1, HEAP);
    dprintf(1, "%d %lx ready\n", getpid(), (unsigned long)heap);
    while (getchar() != EOF) {}
    return memchr(heap, 0, HEAP) != NULL;
}
