/* Nothing refers to this file, so an archive gives it up only under --whole-archive. */
#include "tally.h"

__attribute__((constructor)) static void register_plugin(void) { plugins++; }
