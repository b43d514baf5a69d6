// The second file of `across.c`.
#define OTHER
#include "across.c"
