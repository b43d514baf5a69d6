#include <stdlib.h>
void *xmalloc(size_t bytes) { void *p = malloc(bytes); if (!p) abort(); return p; }
