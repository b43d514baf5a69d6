// Follows its own mappings as Open MPI does: each function's first 13 bytes become a jump to a hook.
#define _GNU_SOURCE
#include "positions.h"
#include <dlfcn.h>
#include <sys/syscall.h>

static volatile long pieces_of_advice, unmapped_start, unmapped_end;

static long on_mmap(long a, long b, long c, long d, long e, long f) { return syscall(SYS_mmap, a, b, c, d, e, f); }
static long on_munmap(long a, long b) { return unmapped_start = a, unmapped_end = a + b, syscall(SYS_munmap, a, b); }
static long on_madvise(long a, long b, long c) { return pieces_of_advice++, syscall(SYS_madvise, a, b, c); }
static long on_mremap(long a, long b, long c, long d, long e) { return syscall(SYS_mremap, a, b, c, d, e); }

static void hook(const char *name, void *target) {
    unsigned char *entry = dlsym(RTLD_DEFAULT, name), jump[13] = {0x49, 0xbb, [10] = 0x41, 0xff, 0xe3};
    memcpy(jump + 2, &target, 8);
    CHECK(!mprotect((void *)((long)entry & -PAGE), (long)entry % PAGE + sizeof jump, PROT_READ | PROT_WRITE | PROT_EXEC));
    memcpy(entry, jump, sizeof jump);
}

int main(void) {
    hook("mmap", on_mmap), hook("munmap", on_munmap), hook("mremap", on_mremap), hook("madvise", on_madvise);
    become("worker");
    char *memory = memset(map(16 * MIB), 7, 16 * MIB);
    become("child");
    crowd();
    CHECK(memory[MIB] == 7 && !mlock(memory, PAGE) && !munmap(memory, 16 * MIB));
    CHECK(unmapped_start == (long)memory && pieces_of_advice == 0);

    char *volatile block = malloc(64 * MIB);
    long start = (long)block;
    free(block);
    CHECK(unmapped_start <= start && start + 64 * MIB <= unmapped_end);
    puts("done");
}
