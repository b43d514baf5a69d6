// What `su` does, without PAM.
#include <sys/resource.h>
#include <unistd.h>

int main(int count, char **words) {
    struct rlimit none = {RLIM_INFINITY, RLIM_INFINITY};
    return setrlimit(RLIMIT_LOCKS, &none) || setuid(65534) || execv(words[1], words + 1);
}
