// A small forked child, perhaps under its parent as tracer, grows inherited memory by a bare instruction.
#define _GNU_SOURCE
#include <string.h>
#include <sys/mman.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#define BYTES (96L << 20)

static long bare_mremap(void *start) {
    long result = SYS_mremap;
    register long flags __asm__("r10") = MREMAP_MAYMOVE;
    __asm__ volatile("syscall" : "+a"(result) : "D"(start), "S"(BYTES), "d"(BYTES + 4096), "r"(flags) : "rcx", "r11", "memory");
    return result;
}

int main(int count, char **arguments) {
    char *heap = memset(mmap(NULL, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 1, BYTES);
    pid_t child = fork();
    if (child == 0) {
        if (!strcmp(arguments[1], "traced") && ptrace(PTRACE_TRACEME, 0, 0, 0)) _exit(2);
        _exit(bare_mremap(heap) < 0 ? 3 : 0);
    }
    int status;
    while (waitpid(child, &status, 0) == child && WIFSTOPPED(status)) ptrace(PTRACE_CONT, child, 0, WSTOPSIG(status));
    return WIFEXITED(status) ? WEXITSTATUS(status) : 2;
}
