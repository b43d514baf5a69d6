// Bare instructions, for an executable or a library.
#include <sys/syscall.h>

#ifdef ONLY_AT
// One returns to this offset in its page.
__asm__(".text; .balign 4096; .skip 4094 + " ONLY_AT ", 0x90; table: syscall; ret");
#else
// One returns to each of the 4,096 offsets in a page.
__asm__(".text; .balign 4096; table: .rept 4096; syscall; ret; .endr");
#endif
extern const char table[] __attribute__((visibility("hidden")));

const char *instructions(void) { return table; }

void bare_exit(void) { __asm__ volatile("syscall" : : "a"(SYS_exit_group), "D"(0) : "memory"); }
