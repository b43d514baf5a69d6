/* Lets `prelude.c` be C++, where `void *` becomes no other pointer by itself. */
#include <algorithm>
#include <stdlib.h>

struct any_pointer {
    void *address;
    template <typename T> operator T *() const { return (T *)address; }
};
#define malloc(...) any_pointer{malloc(__VA_ARGS__)}
#define calloc(...) any_pointer{calloc(__VA_ARGS__)}
#define realloc(...) any_pointer{realloc(__VA_ARGS__)}
#define _Thread_local thread_local

