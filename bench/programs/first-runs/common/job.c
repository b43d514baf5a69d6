#include "job.h"

#include <ctype.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

static double phase_start;

static double now(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return (double)t.tv_sec + (double)t.tv_nsec * 1e-9;
}

static _Noreturn void usage(const char *program) {
    fprintf(stderr, "usage: %s --mb N --threads T --seed S  (N >= 16, 1 <= T <= 1024)\n", program);
    exit(2);
}

Job job_start(int argc, char **argv) {
    Job job = {.bytes = (size_t)1024 << 20, .threads = 4, .seed = 0};
    for (int i = 1; i < argc; i += 2) {
        if (i + 1 == argc || !isdigit((unsigned char)argv[i + 1][0])) usage(argv[0]);
        char *end;
        errno = 0;
        uint64_t value = strtoull(argv[i + 1], &end, 10);
        if (errno || *end) usage(argv[0]);
        if (!strcmp(argv[i], "--mb") && value >= 16 && value <= SIZE_MAX >> 20)
            job.bytes = value << 20;
        else if (!strcmp(argv[i], "--threads") && value >= 1 && value <= 1024)
            job.threads = (int)value;
        else if (!strcmp(argv[i], "--seed"))
            job.seed = value;
        else
            usage(argv[0]);
    }
    phase_start = now();
    return job;
}

void phase_done(const char *name) {
    double end = now();
    fprintf(stderr, "phase %s %.3f\n", name, end - phase_start);
    phase_start = end;
}

void *xcalloc(size_t count, size_t size) {
    void *memory = calloc(count ? count : 1, size);
    if (!memory) {
        fputs("out of memory\n", stderr);
        exit(1);
    }
    return memory;
}
