#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

int main(void) {
  int status;
  char *volatile block = sbrk(4096);
  if (fork()) return wait(&status) < 0 || status;
  for (int i = 0; i < 40; i++) memset(block = sbrk(4 << 20), 1, 4 << 20);
}
