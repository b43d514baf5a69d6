// The host of `hosted.rs`. With -DREADS it has a `malloc` of its own.
#include <stdio.h>
#include <stdlib.h>
void fill(size_t count, long *volatile *latest), *__libc_malloc(size_t);
static long *volatile latest, total;

#ifdef READS
void *malloc(size_t bytes) { return total += latest ? *latest : 0, __libc_malloc(bytes); }
#endif

int main(int count, char **arguments) { fill(atol(arguments[1]), &latest), printf("%ld\n", total); }
