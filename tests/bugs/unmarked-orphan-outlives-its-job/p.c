// Leaves an orphan that prints after ten seconds.
#include <stdio.h>
#include <string.h>
#include <sys/resource.h>
#include <unistd.h>

int main(int count, char **arguments) {
    struct rlimit none = {RLIM_INFINITY, RLIM_INFINITY};
    if (!strcmp(arguments[1], "drops")) setrlimit(RLIMIT_LOCKS, &none), setrlimit(RLIMIT_RTTIME, &none);
    if (fork()) return 0;
    setsid();
    sleep(10);
    puts("published");
}
