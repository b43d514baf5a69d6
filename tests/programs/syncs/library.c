// A library that syncs, for a program that may have no runtime.
#include <errno.h>
#include <farside.h>

int save(void) { return farside_sync() ? errno : 0; }
