// Runs a command as a subreaper.
#include <sys/prctl.h>
#include <unistd.h>

int main(int count, char **words) { return prctl(PR_SET_CHILD_SUBREAPER, 1) || execvp(words[1], words + 1); }
