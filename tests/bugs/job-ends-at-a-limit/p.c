// p CASE: outgrows its budget, takes something away from the runtime, and goes on as a stock program can.
#define _GNU_SOURCE
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { BYTES = 128 << 20 };
static char *volatile heap;

static void go_on_in_a_child(void) {
    int status;
    if (fork()) _exit(wait(&status) < 0 || status);
}

int main(int count, char **words) {
    memset(heap = malloc(BYTES), 1, BYTES);
    if (!strcmp(words[1], "descriptors")) {
        setrlimit(RLIMIT_NOFILE, &(struct rlimit){500, 500});
        for (int file = 3; file < 500; file++) dup2(0, file);
    }
    if (!strcmp(words[1], "bare_close")) {
        long number = SYS_close_range;
        go_on_in_a_child();
        __asm__ volatile("syscall" : "+a"(number) : "D"(3), "S"(~0u), "d"(0) : "rcx", "r11", "memory");
    }
    memset(heap, 2, BYTES);
    go_on_in_a_child();
    return heap[0] != 2;
}
