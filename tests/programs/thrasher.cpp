// Follows one random chain through a large array, which nothing can fetch ahead for, while fifteen threads sleep.
//
// Usage: thrasher MIB STEPS [crash]. With 0 steps it goes on until it is killed. With "crash" it dereferences null once
// a line arrives on its standard input. It exits with status 3 if a sleeping thread's system call is ever interrupted.
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <sys/epoll.h>
#include <thread>
#include <unistd.h>
#include <vector>

// A length that the compiler cannot know, so that the access is made by the C library's memcpy.
static volatile size_t link_bytes = sizeof(uint64_t);

int main(int count, char **arguments) {
    size_t length = (strtoul(arguments[1], nullptr, 10) << 20) / sizeof(uint64_t), steps = strtoul(arguments[2], nullptr, 10);
    for (int sleeper = 0; sleeper < 15; sleeper++) {
        std::thread([] {
            // Unlike most calls, this one is not restarted after a signal or a tracer's stop.
            epoll_event event;
            epoll_wait(epoll_create1(0), &event, 1, -1);
            _exit(3);
        }).detach();
    }
    if (count > 3) {
        std::thread([] {
            getchar();
            *static_cast<volatile int *>(nullptr) = 0;
        }).detach();
    }

    std::vector<uint64_t> links(length);
    for (size_t index = 0; index < length; index++) links[index] = index * 0x9e3779b97f4a7c15;
    uint64_t at = 1;
    for (size_t step = 0; steps == 0 || step < steps; step++) {
#ifdef THROUGH_LIBC
        memcpy(&at, &links[((at >> 20) + step) % length], link_bytes); // the line to blame in libc
#else
        at = links.at(((at >> 20) + step) % length); // the line to blame inline
#endif
    }
    printf("%lx\n", at);
}
