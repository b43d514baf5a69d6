// p NUMBER: makes that call by a library's bare instruction, and then uses far memory.
#include <linux/sched.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PAGE = 4096, WORDS = 16 << 20, INDICES = 1 << 20, HOLE = INDICES / 2 };
static unsigned indices[INDICES] __attribute__((aligned(PAGE)));
long bare(long first, long second, long third, long number);

__attribute__((noinline)) static long gather(long *table) {
    long sum = 0;
    for (long i = 0; i < INDICES; i++) {
        long value = table[indices[i]];
        if (!value) break;
        sum += value & 1;
    }
    return sum;
}

int main(int count, char **words) {
    long number = atol(words[1]), *table = memset(malloc(WORDS * 8), 1, WORDS * 8);
    int status = 0;
    for (long i = 0; i < INDICES; i++) indices[i] = 1 + random() % (WORDS - 1);
    table[indices[HOLE - 1] = 0] = 0;
    if (number == SYS_clone && !bare(SIGCHLD | CLONE_CHILD_SETTID, 0, 0, number)) _exit(!((volatile long *)table)[1]);
    if (number == SYS_close_range) bare(3, ~0u, 0, number);
    if (number == SYS_munmap || number == SYS_mprotect) bare((long)&indices[HOLE], PAGE, PROT_NONE, number);
    wait(&status);
    return status || gather(table) != HOLE - 1;
}
