#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

int main(void) {
    unsigned long bytes = 16 << 20, start = (unsigned long)mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    int faults = syscall(SYS_userfaultfd, UFFD_USER_MODE_ONLY);
    if (faults < 0 || ioctl(faults, UFFDIO_API, &(struct uffdio_api){UFFD_API})) return 3;
    return ioctl(faults, UFFDIO_REGISTER, &(struct uffdio_register){{start, bytes}, UFFDIO_REGISTER_MODE_MISSING}) ? 3 : 0;
}
