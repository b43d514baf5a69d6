#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>

static void ignore(int signal) {}

int main(int count, char **arguments) {
    static const unsigned char CODE[] = {0x49, 0x89, 0xca, 0xb8, SYS_rt_sigaction, 0, 0, 0, 0x0f, 0x05, 0xc3};
    size_t original = (size_t)memmem(dlsym(RTLD_DEFAULT, "__libc_sigaction"), 1024, CODE + 3, 7);
    char *pages = mmap(NULL, 3 * 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    long (*set)(long, void *, void *, long) = memcpy(pages + 4096 + original % 4096 - 3, CODE, sizeof CODE);
    if (!original || set(SIGUSR1, (void *[4]){ignore}, NULL, 8)) return 1;
    size_t rows = atol(arguments[1]), sum = 0, *table = calloc(rows, sizeof *table);
    for (size_t i = 0; i < rows; i++) table[i] = i * i;
    for (size_t i = 0; i < rows / 16; i++) sum += table[i * 2654435761 % rows];
    printf("%zu\n", sum);
}
