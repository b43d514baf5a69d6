// Becoming another user, for tests that run as root.
#include <linux/capability.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { NOBODY = 65534 };

// It keeps only the capabilities by which a process may have a userfaultfd. Returns 0 if that has worked.
static inline int become_nobody_who_may_fork(void) {
    struct __user_cap_header_struct header = {_LINUX_CAPABILITY_VERSION_3};
    struct __user_cap_data_struct sets[2];
    if (prctl(PR_SET_KEEPCAPS, 1L) || setuid(NOBODY) || syscall(SYS_capget, &header, sets)) return -1;
    unsigned kept = sets[0].permitted & (1 << CAP_SYS_PTRACE | 1 << CAP_DAC_OVERRIDE);
    return syscall(SYS_capset, &header, (struct __user_cap_data_struct[2]){{kept, kept}});
}
