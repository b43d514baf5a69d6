// usage: orphans FATE [worker]
// A process fills a table, forks, and meets its fate. The child then checks the table, and does so again for each line of its input;
// for the line "sync" it syncs instead. With a second argument, the parent is itself a forked child.
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

__attribute__((weak)) int farside_sync(void);

enum { WORDS = (96 << 20) / 8 };
static volatile uint64_t *table;

static void fill(size_t words, uint64_t seed) {
    for (size_t word = 0; word < words; word++) table[word] = (word + seed) * 0x9e3779b97f4a7c15;
}

static void check(void) {
    size_t wrong = 0;
    for (size_t word = 0; word < WORDS; word++) wrong += table[word] != (word + 1) * 0x9e3779b97f4a7c15;
    dprintf(1, "%zu wrong\n", wrong);
}

static int is_stopped(pid_t process) {
    char text[64], state = 0;
    FILE *stat = (sprintf(text, "/proc/%d/stat", process), fopen(text, "r"));
    return fscanf(stat, "%*d (%*[^)]) %c", &state), fclose(stat), state == 'T';
}

static void *die_once_the_child_exists(void *unused) {
    while (waitid(P_ALL, 0, &(siginfo_t){0}, WEXITED | WNOHANG | WNOWAIT)) {}
    return raise(SIGKILL), unused;
}

int main(int count, char **arguments) {
    const char *fate = arguments[1];
    if (count > 2 && fork()) return wait(NULL) < 0;
    int ends[2], synced[2], syncs_first = !strcmp(fate, "exits-after-a-sync");
    pid_t parent = getpid();
    if (!(table = malloc(WORDS * 8)) || pipe(ends) || pipe(synced)) return 3;
    fill(WORDS, 1);
    if (!strcmp(fate, "dies-in-the-fork")) pthread_create(&(pthread_t){0}, NULL, die_once_the_child_exists, NULL);
    if (fork()) {
        // The old bytes are then in three kinds of place: copied, being copied, and untouched.
        if (!strcmp(fate, "dies-writing")) ualarm(150000, 0);
        for (uint64_t seed = 2; strstr(fate, "dies"); seed++) fill(WORDS * 3 / 4, seed);
        fill(WORDS * 3 / 4, 2);
        if (!strcmp(fate, "is-killed")) raise(SIGKILL);
        if (syncs_first && read(synced[0], &(char){0}, 1) != 1) return 3;
        if (!strcmp(fate, "frees")) free((void *)table);
        close(ends[1]);
        if (!strcmp(fate, "execs")) execlp("true", "true", NULL);
        if (!strcmp(fate, "stops")) raise(SIGSTOP), wait(NULL);
        return 0;
    }
    if (syncs_first && (farside_sync() || write(synced[1], "", 1) != 1)) return 3;
    if (strcmp(fate, "dies-writing")) {
        if (close(ends[1]) || read(ends[0], &(char){0}, 1)) return 3;
        while (strcmp(fate, "stops") ? getppid() == parent : !is_stopped(parent)) usleep(1000);
    }
    check();
    for (char line[16]; fgets(line, sizeof line, stdin);)
        strcmp(line, "sync\n") ? check() : (void)dprintf(1, farside_sync() ? "failed\n" : "saved\n");
    if (!strcmp(fate, "stops")) kill(parent, SIGCONT);
}
