#include <stdint.h>

uint64_t scramble(uint64_t value) { return (value ^ value >> 29) * 0x9e3779b97f4a7c15; }
