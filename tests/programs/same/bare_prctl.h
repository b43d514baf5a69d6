// Makes each `prctl` by an instruction.
#include <sys/prctl.h>
#include <sys/syscall.h>

static inline long bare_prctl(long option, long second, long third) {
    long result = SYS_prctl;
    __asm__ volatile("xor %%r10d, %%r10d; xor %%r8d, %%r8d; syscall"
                     : "+a"(result) : "D"(option), "S"(second), "d"(third) : "rcx", "r8", "r10", "r11", "memory");
    return result;
}
#define prctl(option, second, third, ...) bare_prctl(option, second, (long)(third))
