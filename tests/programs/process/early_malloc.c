// Has its own `malloc`, and counts the calls that come before main.
#include <stdio.h>

void *__libc_malloc(size_t);
static int calls;

void *malloc(size_t bytes) { return calls++, __libc_malloc(bytes); }

int main(void) { printf("%d calls\n", calls); }
