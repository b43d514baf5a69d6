// A library for LD_AUDIT, which brings its own copy of the C library along.
#include <unistd.h>

unsigned la_version(unsigned version) { return getpid() > 0 ? version : 0; }
