// Keeps blocks of checkable data on the heap, and obeys one command a line, so that a test can put a fault between any
// two steps. Each answer is a line that begins with the command's number.
//
//   allocate MIB   adds a block                        answers "ok" or "refused"
//   free           frees the newest block
//   write          gives every word a new value, then syncs; "refused" if the lenders have no room even for that
//   check          compares every word with its latest value
//   exec           starts the program again, with an empty heap
//   churn          writes and checks until the next command arrives

#include <errno.h>
#include <poll.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#if __has_include(<farside.h>)
#include <farside.h>
#else
static int farside_sync(void) { return 0; }
#endif

enum { MAX_BLOCKS = 1024 };

static struct block {
    uint64_t *words;
    size_t count;
    uint64_t generation; // 0: never written, so all zeros
} blocks[MAX_BLOCKS];
static size_t block_count;
static uint64_t generations;

static uint64_t value(uint64_t generation, size_t index) {
    return generation == 0 ? 0 : (generation << 40 ^ index) * 0x9e3779b97f4a7c15u;
}

static const char *allocate(size_t mebibytes) {
    uint64_t *words = block_count < MAX_BLOCKS ? calloc(mebibytes, 1 << 20) : NULL;
    if (!words) return errno == ENOMEM ? "refused" : "failed without ENOMEM";
    blocks[block_count++] = (struct block){words, (mebibytes << 20) / sizeof *words, 0};
    return "ok";
}

static const char *write_all(void) {
    for (struct block *block = blocks; block < blocks + block_count; block++) {
        uint64_t generation = block->generation = ++generations;
        for (size_t i = 0, count = block->count; i < count; i++) block->words[i] = value(generation, i);
    }
    return farside_sync() == 0 ? "ok" : errno == ENOMEM ? "refused" : "sync failed";
}

static const char *check_all(void) {
    for (const struct block *block = blocks; block < blocks + block_count; block++)
        for (size_t i = 0; i < block->count; i++)
            if (block->words[i] != value(block->generation, i)) return "WRONG DATA";
    return "ok";
}

static const char *churn(void) {
    const char *answer;
    do {
        if (strcmp(answer = write_all(), "ok") == 0) answer = check_all();
    } while (strcmp(answer, "ok") == 0 && poll(&(struct pollfd){.fd = 0, .events = POLLIN}, 1, 0) <= 0);
    return answer;
}

int main(int count, char **arguments) {
    setvbuf(stdin, NULL, _IONBF, 0); // so that `poll` sees a waiting command
    char line[64];
    int number = count > 1 ? atoi(arguments[1]) : 0; // that of the `exec` which started this program
    if (number) printf("#%d ok\n", number), fflush(stdout);
    for (number++; fgets(line, sizeof line, stdin); number++) {
        const char *answer = "unknown command";
        size_t mebibytes;
        if (sscanf(line, "allocate %zu", &mebibytes) == 1) answer = allocate(mebibytes);
        if (strcmp(line, "write\n") == 0) answer = write_all();
        if (strcmp(line, "check\n") == 0) answer = check_all();
        if (strcmp(line, "churn\n") == 0) answer = churn();
        if (strcmp(line, "exec\n") == 0) {
            snprintf(line, sizeof line, "%d", number);
            execl(arguments[0], arguments[0], line, NULL);
        }
        if (strcmp(line, "free\n") == 0 && block_count > 0) {
            free(blocks[--block_count].words);
            answer = "ok";
        }
        printf("#%d %s\n", number, answer);
        fflush(stdout);
    }
}
