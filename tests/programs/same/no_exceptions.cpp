// With -DLOOP and -fno-exceptions, a loop whose last `new` throws. Without, its caller, which catches that and then awaits a signal.
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <new>

void fill(long *rows, long count);

#ifdef LOOP
char *volatile kept;

__attribute__((noinline)) void fill(long *rows, long count) {
    for (long i = 0; i < count; i++) {
        rows[i * 7919 % count] = i;
        if (i % 1000 == 999) kept = static_cast<char *>(::operator new(i + 1 < count ? 8 : 1UL << 60));
    }
}
#else
static volatile std::sig_atomic_t is_handled;
void (*volatile call)(long *, long) = fill;

int main(int, char **arguments) {
    long count = std::atol(arguments[1]), sum = 0, *rows = static_cast<long *>(std::calloc(count, sizeof(long)));
    std::signal(SIGUSR1, [](int) { is_handled = 1; });
    try {
        call(rows, count);
    } catch (std::bad_alloc &) {
        std::raise(SIGUSR1);
        std::printf("%d ", is_handled);
    }
    for (long i = 0; i < count; i++) sum += rows[i] ^ i;
    std::printf("%ld\n", sum);
}
#endif
