// A parent that has filled a budget of 200 MiB, and then has children.
//
//   beside_a_full_parent         fills its heap, and starts a step that prints the parent's resident KiB
//   beside_a_full_parent --wait  the same, but its heap just fits and is all dirty; it says so, and waits for a line of input
//   beside_a_full_parent FILE    fills a global, and forks two children that wait for FILE to exist
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

static char global[140 << 20];

static void touch(volatile char *bytes, size_t count) {
    for (size_t at = 0; at < count; at += 4096) bytes[at] = 1;
}

int main(int argc, char **argv) {
    if (argc == 1 || *argv[1] == '-') {
        size_t bytes = (argc == 1 ? 300 : 174) << 20;
        char *heap = malloc(bytes);
        touch(heap, bytes);
        if (argc > 1) sleep(1), touch(heap, bytes), dprintf(1, "full\n"), getchar();
        return !!system("while read key kib _; do [ $key != VmRSS: ] || echo $kib; done < /proc/$PPID/status");
    }
    touch(global, sizeof global);
    for (int child = 0; child < 2; child++) {
        if (fork()) continue;
        while (access(argv[1], F_OK)) usleep(1000);
        _exit(0);
    }
    while (wait(NULL) > 0) {}
}
