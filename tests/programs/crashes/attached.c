// Fills a table in place, so that its end stays mapped. Then it overwrites rows at random, as `check.py` of the crashes expects.
// Given a file's name, it first creates that and waits for a debugger, and ends the loop with a SIGFPE.
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <unistd.h>

__attribute__((used)) long *table, rows, overwritten;

static void wait_for_tracer(const char *ready) {
    prctl(PR_SET_PTRACER, PR_SET_PTRACER_ANY);
    fclose(fopen(ready, "w"));
    for (int tracer = 0; !tracer; usleep(10000)) {
        char line[256];
        FILE *status = fopen("/proc/self/status", "r");
        while (fgets(line, sizeof line, status)) sscanf(line, "TracerPid: %d", &tracer);
        fclose(status);
    }
}

__attribute__((noinline)) static void overwrite(long *into, const int *order, const int *divisors, long count) {
    for (long i = 0; i < count; i++) into[order[i]] = (4L * order[i] + 3) / divisors[i];
}

int main(int count, char **arguments) {
    rows = atol(arguments[1]), overwritten = rows / 64;
    int *order = malloc((overwritten + 1) * sizeof *order), *divisors = malloc((overwritten + 1) * sizeof *divisors);
    for (long i = 0; i <= overwritten; i++) order[i] = i * 1000003 % rows, divisors[i] = i < overwritten;
    table = malloc(rows * sizeof *table);
    for (long row = 0; row < rows; row++) ((volatile long *)table)[row] = 4 * row + 2;
    if (count > 2) wait_for_tracer(arguments[2]);
    overwrite(table, order, divisors, overwritten + (count > 2));
}
