// worker_starts CASE: forked children outgrow their local memory in circumstances that are hard for a runtime's start.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#define CHECK(truth) ((truth) || (printf("WRONG at line %d\n", __LINE__), exit(1), 0))
enum { BYTES = 32 << 20, PAGE = 4096 };

static atomic_int turns, is_done;

static void *grow(void *unused) {
    volatile char *block = malloc(BYTES);
    for (int page = 0; page < BYTES / PAGE; page++) block[page * PAGE] = page;
    for (int page = 0; page < BYTES / PAGE; page++) CHECK(block[page * PAGE] == (char)page);
    return unused;
}

static void *load(void *unused) {
    for (; !is_done; turns++) CHECK(dlclose(dlopen("libresolv.so.2", RTLD_NOW)) == 0);
    return unused;
}

int main(int argc, char **argv) {
    for (int child = 0, status; child < 4; child++) {
        if (fork()) {
            CHECK(wait(&status) > 0 && status == 0);
            continue;
        }
        pthread_t thread;
        if (!strcmp(argv[argc - 1], "loading")) {
            CHECK(pthread_create(&thread, NULL, load, NULL) == 0);
            while (!turns) sched_yield();
            grow(NULL), is_done = 1, pthread_join(thread, NULL);
        } else if (!strcmp(argv[1], "idle_main_thread")) {
            CHECK(pthread_create(&thread, NULL, grow, NULL) == 0 && pthread_join(thread, NULL) == 0);
        } else if (!strcmp(argv[1], "namespace")) {
            // If this is allowed, the process can start no more threads.
            unshare(CLONE_NEWPID), grow(NULL);
        } else {
            CHECK(setrlimit(RLIMIT_NOFILE, &(struct rlimit){2048, 2048}) == 0);
            while (dup(1) >= 0) {}
            for (int spare = 0; spare < 2 << child; spare++) close(100 + spare);
            grow(NULL);
        }
        return 0;
    }
    puts("ok");
}
