// Which sockets a process holds. See callers.py.

#include <dirent.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

// Writes the inodes of up to `room` of the process's sockets, and returns how many it has. One that has ended has none.
int sockets_of(int pid, unsigned long *inodes, int room) {
  char path[32], target[32];
  snprintf(path, sizeof path, "/proc/%d/fd", pid);
  DIR *folder = opendir(path);
  if (!folder) return 0;
  int count = 0;
  for (struct dirent *entry; (entry = readdir(folder));) {
    memset(target, 0, sizeof target);
    if (readlinkat(dirfd(folder), entry->d_name, target, sizeof target - 1) < 0 || strncmp(target, "socket:[", 8)) continue;
    if (count < room) inodes[count] = strtoul(target + 8, NULL, 10);
    count++;
  }
  closedir(folder);
  return count;
}
