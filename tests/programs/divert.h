// Makes one of the C library's functions jump to another. Defining its name would not do, as the runtime calls the library's own.
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

static inline void divert(const char *name, void *target) {
    struct __attribute__((packed)) { short load; void *target; short jump; } code = {0xb848, target, 0xe0ff};
    char *entry = dlsym(RTLD_NEXT, name);
    if (mprotect((void *)((size_t)entry & -4096), 2 * 4096, PROT_READ | PROT_WRITE | PROT_EXEC)) abort();
    memcpy(entry, &code, sizeof code);
}
