// Has a child that ends once it has been orphaned, which it tells in the usual way.
#include <stdio.h>
#include <unistd.h>
int main(int count, char **words) {
  pid_t parent = getpid();
  if (!fork()) {
    alarm(40);
    while (count > 1 ? getppid() == parent : getppid() != 1) usleep(50000);
    _exit(0);
  }
  puts("42");
}
