#ifndef CLICKS_H
#define CLICKS_H

#include "job.h"

enum { PAGES = 200000, CAMPAIGNS = 5000, WEEK_SECONDS = 7 * 86400 };
enum { VIEW, CART, CHECKOUT, PURCHASE, STEPS };

typedef struct {
    uint32_t visitor, time, page, cents, load_ms;
    uint16_t campaign; /* 0 for direct traffic */
    uint8_t step, device;
} Click;

typedef struct {
    uint64_t cents;
    uint32_t visitor, start, end, clicks, landing_page;
    uint16_t campaign;
    uint8_t furthest_step;
} Session;

/* Runs task once on each of `parts` threads and waits for them all. */
typedef void Task(void *context, size_t part, size_t parts);
void run_parallel(Task *task, void *context, size_t parts);

Click *generate_clicks(const Job *job, size_t count, size_t visitors);

/* Stable sort by visitor and time. Takes over `clicks` and returns the sorted array. */
Click *sort_clicks(Click *clicks, size_t count, size_t visitors, size_t threads);

/* Cuts sorted clicks into sessions, which keep their order. */
Session *cut_sessions(const Click *clicks, size_t count, size_t threads, size_t *session_count);

#endif
