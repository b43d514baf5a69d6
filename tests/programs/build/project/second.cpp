#include "noisy.h"

static Noisy plain("second");
__attribute__((init_priority(300))) static Noisy early("priority 300");
thread_local long per_thread = 7;

__attribute__((destructor(2000))) static void after() { std::puts("destructor 2000"); }

long checked(long value) {
    if (value < 0) throw std::range_error("negative");
    return value;
}
