// Scatters stores over a table, while another thread may fork without a pause.
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

static void *fork_for_ever(void *unused) {
    for (;;) {
        if (fork() == 0) _exit(0);
        wait(NULL);
    }
}

int main(int count, char **words) {
    uint64_t cells = (uint64_t)atoi(words[1]) << 17, sum = 0;
    uint64_t *table = malloc(cells * sizeof *table);
    for (uint64_t i = 0; i < cells; i++) table[i] = i;
    pthread_t forker;
    if (count > 2) pthread_create(&forker, NULL, fork_for_ever, NULL);
    for (uint64_t i = 0; i < cells / 4; i++) table[(i * 0x9E3779B97F4A7C15 >> 20) % cells] = i;
    for (uint64_t i = 0; i < cells; i++) sum = sum * 31 + table[i];
    printf("%lu\n", sum);
}
