#include <cstdio>
#include <stdexcept>

struct Noisy {
    const char *name;
    explicit Noisy(const char *name) : name(name) { std::printf("made %s\n", name); }
    ~Noisy() { std::printf("destroyed %s\n", name); }
};

inline Noisy shared("inline");
extern thread_local long per_thread;
long checked(long value);
