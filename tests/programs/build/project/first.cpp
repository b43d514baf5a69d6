// With second.cpp: constructors and destructors in their order, thread-local variables, and exceptions.
#include <thread>
#include <vector>

#include "noisy.h"

static Noisy plain("first");
__attribute__((init_priority(2000))) static Noisy late("priority 2000");

__attribute__((destructor(300))) static void after() { std::puts("destructor 300"); }

int main() {
    std::thread([] { per_thread += 5; }).join();
    std::vector<long> values(1 << 20, 3);
    values[900000] = -1;
    long sum = per_thread;
    try {
        Noisy guard("guard");
        for (long value : values) sum += checked(value);
    } catch (const std::range_error &error) {
        std::printf("%s after %ld\n", error.what(), sum);
    }
}
