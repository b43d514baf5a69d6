// usage: thread_count THREADS MEBIBYTES
// Starts more threads, fills a table, and prints how many threads it has by each of the usual ways to ask.
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <glob.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>
#include <wchar.h>

static char text[8192];

static void *wait_for_ever(void *unused) {
  for (;;) pause();
}

// Prints the count in `text`, with the character that follows it.
static void show(const char *way) {
  char *at = strstr(text, "Threads:\t");
  if (at) {
    at += 9;
  } else {
    at = strrchr(text, ')');
    for (int field = 2; field < 20; field++) at = strchr(at, ' ') + 1;
  }
  printf("%s: %.*s|\n", way, (int)strspn(at, "0123456789") + 1, at);
  memset(text, 0, sizeof text);
}

static void read_file(const char *folder, const char *name) {
  char path[100];
  sprintf(path, "%s/%s", folder, name);
  int file = open(path, O_RDONLY), base = open(folder, O_PATH);
  for (int at = 0; read(file, text + at, 1) == 1;) at++;
  show("byte by byte");
  pread(file, text, sizeof text, 0);
  show("pread");
  close(file);
  file = openat(base, name, O_RDONLY);
  readv(file, (struct iovec[]){{text, 7}, {text + 7, 4000}}, 2);
  show("openat");
  lseek(file, 0, SEEK_SET);
  FILE *stream = fdopen(file, "r");
  fread(text, 1, sizeof text, stream);
  show("fdopen");
  fclose(stream);
  stream = fopen(path, "re");
  fread(text, 1, sizeof text, stream);
  show("fopen");
  fread(text, 1, sizeof text, freopen(path, "r", stream));
  show("freopen");
  fclose(stream);
  stream = fopen(path, "r");
  for (wint_t at = 0, next; (next = fgetwc(stream)) != WEOF;) text[at++] = next;
  show("wide");
  fclose(stream);
  file = syscall(SYS_openat, AT_FDCWD, path, O_RDONLY);
  syscall(SYS_read, file, text, sizeof text);
  show("syscall");
  close(file);
  close(base);
}

static void look_at_tasks(const char *folder) {
  char path[100], entry[40];
  sprintf(path, "%s/task", folder);
  struct stat status;
  struct statx full;
  struct dirent **names;
  glob_t found;
  DIR *list = opendir(path);
  int listed = 0, one_by_one = 0;
  while (readdir(list)) listed++;
  rewinddir(list);
  while (syscall(SYS_getdents64, dirfd(list), entry, sizeof entry) > 0) one_by_one++;
  printf("listed: %d %d %d\n", listed, one_by_one, scandir(path, &names, NULL, NULL));
  printf("stat: %ld\n", stat(path, &status) ?: status.st_nlink);
  printf("lstat: %ld\n", lstat(path, &status) ?: status.st_nlink);
  printf("fstat: %ld\n", fstat(dirfd(list), &status) ?: status.st_nlink);
  printf("fstatat: %ld\n", fstatat(dirfd(list), "../task/", &status, 0) ?: status.st_nlink);
  printf("syscall: %ld\n", syscall(SYS_newfstatat, AT_FDCWD, path, &status, 0) ?: status.st_nlink);
  printf("statx: %d\n", statx(AT_FDCWD, path, 0, STATX_NLINK, &full) ?: full.stx_nlink);
  printf("glob: %ld\n", glob(strcat(path, "/*"), 0, NULL, &found) ?: found.gl_pathc);
}

// A descriptor that is kept open shows each change.
static void follow(int file) {
  pthread_create(&(pthread_t){0}, NULL, wait_for_ever, NULL);
  lseek(file, 0, SEEK_SET);
  read(file, text, sizeof text);
  show("again");
}

int main(int count, char **arguments) {
  int early = open("/proc/self/status", O_RDONLY);
  for (int left = atoi(arguments[1]); left; left--) pthread_create(&(pthread_t){0}, NULL, wait_for_ever, NULL);
  long bytes = atol(arguments[2]) << 20;
  char *volatile table = memset(malloc(bytes), 1, bytes), own[40];
  sprintf(own, "/proc/%d", getpid());
  const char *folders[] = {"/proc/self", own, "/proc/thread-self"};
  for (int index = 0; index < 3; index++) {
    read_file(folders[index], "stat");
    read_file(folders[index], "status");
  }
  look_at_tasks(folders[0]);
  look_at_tasks(folders[1]);
  follow(early);
  follow(early);
}
