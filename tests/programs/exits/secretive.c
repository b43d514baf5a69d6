#include <sys/prctl.h>

__attribute__((constructor)) static void forbid_tracing(void) { prctl(PR_SET_DUMPABLE, 0); }
