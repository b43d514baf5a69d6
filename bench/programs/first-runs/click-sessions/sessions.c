#include <stdbool.h>
#include <stdlib.h>

#include "clicks.h"

enum { IDLE_SECONDS = 1800 };

typedef struct {
    const Click *clicks;
    size_t count;
    size_t *first; /* each thread's first output row */
    Session *sessions;
} Cut;

static bool starts_session(const Click *clicks, size_t i) {
    return i == 0 || clicks[i].visitor != clicks[i - 1].visitor ||
           clicks[i].time - clicks[i - 1].time > IDLE_SECONDS;
}

static void count_starts(void *context, size_t part, size_t parts) {
    const Cut *c = context;
    size_t starts = 0;
    for (size_t i = c->count * part / parts, end = c->count * (part + 1) / parts; i < end; i++)
        starts += starts_session(c->clicks, i);
    c->first[part + 1] = starts;
}

/* A session belongs to the thread in whose share it starts. */
static void summarise(void *context, size_t part, size_t parts) {
    const Cut *c = context;
    Session *out = c->sessions + c->first[part];
    size_t i = c->count * part / parts, end = c->count * (part + 1) / parts;
    while (i < end && !starts_session(c->clicks, i)) i++;
    while (i < end) {
        const Click *click = &c->clicks[i];
        Session s = {.visitor = click->visitor, .start = click->time,
                     .landing_page = click->page, .campaign = click->campaign};
        do {
            click = &c->clicks[i++];
            s.end = click->time;
            s.clicks++;
            s.cents += click->cents;
            if (click->step > s.furthest_step) s.furthest_step = click->step;
        } while (i < c->count && !starts_session(c->clicks, i));
        *out++ = s;
    }
}

Session *cut_sessions(const Click *clicks, size_t count, size_t threads, size_t *session_count) {
    Cut cut = {clicks, count, xcalloc(threads + 1, sizeof(size_t)), NULL};
    run_parallel(count_starts, &cut, threads);
    for (size_t t = 0; t < threads; t++) cut.first[t + 1] += cut.first[t];
    *session_count = cut.first[threads];
    cut.sessions = xcalloc(*session_count, sizeof(Session));
    run_parallel(summarise, &cut, threads);
    free(cut.first);
    return cut.sessions;
}
