// host ROWS QUERY LIBRARY...: asks each library in turn, and unloads it again. It is built by the stock compiler.
#include <dlfcn.h>

#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <stdexcept>

int main(int count, char **words) {
    for (int at = 3; at < count; at++) {
        void *library = dlopen(words[at], RTLD_NOW);
        if (!library) return fputs(dlerror(), stderr), 1;
        auto load = reinterpret_cast<void (*)(uint64_t)>(dlsym(library, "load"));
        try {
            load(0);
        } catch (const std::invalid_argument &error) {
            puts(error.what());
        }
        load(atol(words[1]));
        printf("%lu\n", reinterpret_cast<uint64_t (*)()>(dlsym(library, words[2]))());
        dlclose(library);
    }
}
