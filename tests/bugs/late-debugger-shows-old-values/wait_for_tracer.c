// If WAIT_FOR_TRACER names a file, the program creates it, and waits for a debugger before `main`.
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <unistd.h>

__attribute__((constructor)) static void wait_for_tracer(void) {
    const char *ready = getenv("WAIT_FOR_TRACER");
    if (!ready) return;
    prctl(PR_SET_PTRACER, PR_SET_PTRACER_ANY);
    fclose(fopen(ready, "w"));
    for (int tracer = 0; !tracer; usleep(10000)) {
        char line[256];
        FILE *status = fopen("/proc/self/status", "r");
        while (fgets(line, sizeof line, status)) sscanf(line, "TracerPid: %d", &tracer);
        fclose(status);
    }
}
