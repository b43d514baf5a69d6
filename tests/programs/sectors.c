// A group-by whose locks, counters, names and growing lists are all far, while signal handlers touch the same lines.

#define _GNU_SOURCE
#include <assert.h>
#include <errno.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/time.h>

enum { THREADS = 3, ROWS_PER_GROUP = 3, TICK_US = 3000 };

struct group {
    atomic_uint lock;
    atomic_uint ticks;
    atomic_ulong sum;
    uint64_t *rows;
    uint32_t length, capacity;
    char name[40];
};

static struct group *groups;
static size_t group_count;
static atomic_uint ticks;
static atomic_bool is_over;

static uint64_t mix(uint64_t x) {
    x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
    x = (x ^ x >> 27) * 0x94d049bb133111eb;
    return x ^ x >> 31;
}

static void tick(int number, siginfo_t *info, void *context);

// The handler is set for one signal at a time, so one that was postponed and then lost or doubled would show.
static void arm(void) {
    struct sigaction action = {.sa_sigaction = tick, .sa_flags = SA_SIGINFO | SA_RESETHAND | SA_NODEFER}, found;
    sigaction(SIGALRM, &action, NULL);
    sigaction(SIGALRM, NULL, &found);
    assert(found.sa_sigaction == tick);
    setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = TICK_US}, NULL);
}

static void tick(int number, siginfo_t *info, void *context) {
    assert(number == SIGALRM && info->si_code == SI_KERNEL && context);
    groups[mix(ticks) % group_count].ticks++;
    ticks++;
    if (!is_over) arm();
    else is_over = 0;
}

__attribute__((noinline)) static void grow(struct group *group) {
    group->capacity = 2 * group->capacity + 1;
    group->rows = realloc(group->rows, group->capacity * sizeof *group->rows);
}

static void *work(void *argument) {
    sigset_t none;
    sigemptyset(&none);
    pthread_sigmask(SIG_SETMASK, &none, NULL);
    size_t letters = 0;
    errno = EDOM;
    for (size_t row = (size_t)argument; row < ROWS_PER_GROUP * group_count; row += THREADS) {
        struct group *group = &groups[mix(row) % group_count];
        group->sum += row;
        letters += strlen(group->name);
        while (atomic_exchange_explicit(&group->lock, 1, memory_order_acquire)) {}
        if (group->length == group->capacity) grow(group);
        group->rows[group->length++] = row;
        atomic_store_explicit(&group->lock, 0, memory_order_release);
    }
    assert(errno == EDOM);
    return (void *)letters;
}

int main(int count, char **arguments) {
    assert(count == 2);
    group_count = strtoul(arguments[1], NULL, 10);
    groups = calloc(group_count, sizeof *groups);
    for (size_t i = 0; i < group_count; i++) memset(groups[i].name, 'a', i % sizeof groups->name);

    sigset_t alarm, before;
    sigemptyset(&alarm);
    sigaddset(&alarm, SIGALRM);
    pthread_sigmask(SIG_BLOCK, &alarm, &before);
    arm();
    pthread_t threads[THREADS];
    for (size_t t = 0; t < THREADS; t++) pthread_create(&threads[t], NULL, work, (void *)t);
    uint64_t digest = 0, counted = 0;
    for (size_t t = 0; t < THREADS; t++) {
        void *letters;
        pthread_join(threads[t], &letters);
        digest += (size_t)letters;
    }
    for (is_over = 1; is_over;) sigsuspend(&before);

    for (size_t i = 0; i < group_count; i++) {
        uint64_t sum = 0;
        for (size_t j = 0; j < groups[i].length; j++) sum += groups[i].rows[j];
        assert(sum == groups[i].sum);
        digest += mix(sum + i);
        counted += groups[i].ticks;
    }
    assert(counted == ticks);
    printf("%016lx\n", digest);
}
