// A job's exit waits some seconds for its guardian, if it has a forked child. So that child can make the exit slow.
#include <dirent.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

// The inode of the memory that a job's processes share, or 0.
static unsigned long commons_of(int process) {
    char text[512];
    unsigned long inode = 0;
    FILE *maps = (sprintf(text, "/proc/%d/maps", process), fopen(text, "r"));
    while (maps && !inode && fgets(text, sizeof text, maps))
        if (strstr(text, "farside-job-state")) sscanf(text, "%*s %*s %*s %*s %lu", &inode);
    if (maps) fclose(maps);
    return inode;
}

// It is 0 outside a job.
static int guardian(void) {
    unsigned long own = commons_of(getpid());
    DIR *all = opendir("/proc");
    int found = 0;
    for (struct dirent *entry; own && !found && (entry = readdir(all));) {
        char text[4096];
        int process = atoi(entry->d_name), file = (sprintf(text, "/proc/%d/cmdline", process), open(text, O_RDONLY));
        long bytes = read(file, text, sizeof text);
        if (bytes > 10 && !memcmp(text + bytes - 10, "\0guardian", 10) && commons_of(process) == own) found = process;
        close(file);
    }
    if (own && !found) abort();
    return closedir(all), found;
}

// Like `fork`, but the child keeps the guardian stopped, and does not return, until its parent has gone.
static int fork_and_slow_the_exit(void) {
    int ready[2], stopped = guardian(), parent = getpid(), child = pipe(ready) ? -1 : fork();
    if (child) return read(ready[0], &(char){0}, 1) == 1 ? child : -1;
    if (stopped) kill(stopped, SIGSTOP);
    for (write(ready[1], "", 1); getppid() == parent;) usleep(10000);
    if (stopped) kill(stopped, SIGCONT);
    return 0;
}
