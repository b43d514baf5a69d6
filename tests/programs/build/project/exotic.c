/* With main.c: the features of ELF that a detour through bitcode is most likely to lose. */
#include <dlfcn.h>
#include <stdio.h>

#include "tally.h"

int tentative;
static char huge[3ul << 30];

__attribute__((used, section("registry"))) static const int entry = 41;
extern const int __start_registry[], __stop_registry[];

__attribute__((weak)) int absent(void);
__attribute__((weak)) uint64_t scramble(uint64_t value) { return value; }
__attribute__((target_clones("avx2", "default"))) int cloned(int value) { return value * 3; }

int called_from_assembly(void) { return 7; }
int from_assembly(void);
__asm__(".text\n.globl from_assembly\nfrom_assembly: jmp called_from_assembly");

int found_by_name(void) { return 9; }

uint64_t __real_tally(const uint64_t *values, size_t count);

uint64_t __wrap_tally(const uint64_t *values, size_t count) {
    int (*found)(void) = (int (*)(void))dlsym(NULL, "found_by_name");
    volatile char *far_end = &huge[sizeof huge - count];
    *far_end = tentative = 2;
    printf("%d %d %d %d %d %d\n", __start_registry[0] + (int)(__stop_registry - __start_registry), absent != NULL,
           cloned(tentative), from_assembly(), found(), *far_end);
    return __real_tally(values, count);
}
