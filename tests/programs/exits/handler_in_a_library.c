// A library that sets a handler of its own for a fault, as soon as it is loaded.
#include <signal.h>
#include <stdlib.h>

static void handle(int number) { exit(number); }

__attribute__((constructor)) static void start(void) { signal(SIGFPE, handle); }
