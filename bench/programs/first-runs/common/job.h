/* Command line, phase timing and checked allocation for the C and C++ jobs. */
#ifndef JOB_H
#define JOB_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef struct {
    size_t bytes; /* peak memory to size the data for */
    int threads;
    uint64_t seed;
} Job;

/* Parses the command line, exiting if it is wrong, and starts the first phase. */
Job job_start(int argc, char **argv);

/* Reports the phase that has just ended and starts the next. */
void phase_done(const char *name);

/* calloc that exits on failure. */
void *xcalloc(size_t count, size_t size);

#ifdef __cplusplus
}
#endif
#endif
