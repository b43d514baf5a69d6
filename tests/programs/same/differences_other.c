#include <string.h>

int compare(const void *one, const void *other, size_t bytes) { return memcmp(one, other, bytes); }
int compare_texts(const char *one, const char *other) { return strcmp(one, other); }
