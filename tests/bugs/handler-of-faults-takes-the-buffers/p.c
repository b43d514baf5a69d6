// Scatters into a table, with or without a handler that never runs.
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void give_up(int number) { _exit(number); }

int main(int count, char **arguments) {
    unsigned long rows = atol(arguments[1]), *table = malloc(rows * sizeof *table), sum = 0;
    if (!strcmp(arguments[2], "handled")) signal(SIGSEGV, give_up);
    for (unsigned long row = 0; row < rows; row++) table[row] = row;
    for (unsigned long step = 0; step < rows / 80; step++) table[step * 0x9e3779b1 % rows] = step;
    for (unsigned long row = 0; row < rows; row++) sum += table[row];
    printf("%lu\n", sum);
}
