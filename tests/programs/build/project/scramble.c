#include "tally.h"

/* tally.c has a function of the same name. */
__attribute__((noinline)) static uint64_t step(uint64_t value) { return (value ^ value >> 29) * 0x9e3779b97f4a7c15; }

uint64_t scramble(uint64_t value) { return step(step(value + 1)); }
