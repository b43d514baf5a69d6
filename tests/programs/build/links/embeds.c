// Has the assembler read a file, as resource compilers do.
#include <stdio.h>

#define EMBED ".pushsection .rodata\n .globl byte\n byte: .incbin \"byte\"\n .popsection"
extern const char byte;

#ifndef INSIDE
__asm__(EMBED);
#endif

__attribute__((noinline)) int embedded(void) {
#ifdef INSIDE
  __asm__(EMBED);
#endif
  return printf("embedded %c\n", byte);
}
