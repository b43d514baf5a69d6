// Takes the steps that its arguments name. After `fork` the child goes on, and the parent says how that has ended.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include "nobody.h"

enum { PAGE = 4096, HEAP = 96 << 20, BIRTH = 3, DEVICE_WANTED = 4, GUARDIANS_SIGNAL = 33 };

static void *nothing(void *unused) { return unused; }

// Whether visit_memory leaves out what the kernel leaves out of a core dump.
static int is_as_in_a_core;

// Prints the pages that are in use, or overwrites the shared ones.
static void visit_memory(int overwrites) {
    FILE *maps = fopen("/proc/self/smaps", "r");
    for (char line[PAGE], rights[5], *start, *end; fgets(line, sizeof line, maps);) {
        sscanf(line, "%p-%p %4s", &start, &end, rights);
        while (fgets(line, sizeof line, maps) && strncmp(line, "VmFlags:", 8)) {}
        if (is_as_in_a_core && strstr(line, " dd")) continue;
        if (overwrites && !strcmp(rights, "rw-s")) memset(start, 3, end - start);
        if (overwrites || strncmp(rights, "rw", 2) || end - start > 1 << 30) continue;
        for (unsigned char is_used; start < end; start += PAGE)
            if (!mincore(start, PAGE, &is_used) && is_used & 1 && write(1, start, PAGE) != PAGE) exit(2);
    }
}

// Says to the job what a child says if it cannot be served.
static void complain(pid_t job) {
    for (int socket = 3; socket < 1 << 16; socket++) {
        struct ucred peer;
        if (getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &(socklen_t){sizeof peer})) continue;
        if ((peer.pid == job || peer.pid == getppid()) && write(socket, (long[]){8, 1, 0}, 3 * sizeof(long)) > 0) pause();
    }
}

// Takes the next message from a socket. Says whether that came with a userfaultfd, or with the device that makes them.
static int receives_userfaultfd(int socket, int flags) {
    struct { struct cmsghdr head; int file; } rights = {.file = -1};
    struct msghdr message = {NULL, 0, &(struct iovec){(long[3]){0}, 3 * sizeof(long)}, 1, &rights, sizeof rights};
    char path[64], target[64] = "";
    if (recvmsg(socket, &message, flags) <= 0 || rights.file < 0) return 0;
    sprintf(path, "/proc/self/fd/%d", rights.file);
    return readlink(path, target, sizeof target - 1) < 0 || strstr(target, "userfaultfd");
}

// Looks for a userfaultfd in its socket to the guardian. Then it announces a fork there, and asks for what that child would need.
static int seek_userfaultfd(void) {
    int ends[2], guardian = 3;
    for (struct ucred peer; getsockopt(guardian, SOL_SOCKET, SO_PEERCRED, &peer, &(socklen_t){sizeof peer}) || peer.pid != getppid();)
        if (++guardian == 1 << 16) return 2;
    long words[3] = {BIRTH};
    if (prctl(PR_SET_DUMPABLE, 1L) || socketpair(AF_UNIX, SOCK_SEQPACKET, 0, ends)) return 2;
    struct { struct cmsghdr head; int file; } rights = {{CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS}, ends[1]};
    struct msghdr message = {NULL, 0, &(struct iovec){words, sizeof words}, 1, &rights, sizeof rights};
    if (sendmsg(guardian, &message, 0) < 0 || close(ends[1]) || read(ends[0], words, sizeof words) <= 0) return 2;
    words[0] = DEVICE_WANTED;
    if (write(ends[0], words, sizeof words) < 0) return 2;
    int device = receives_userfaultfd(ends[0], 0);
    return printf("device %d, own %d\n", device, receives_userfaultfd(guardian, MSG_DONTWAIT)) < 0;
}

// A fork must fail with EPERM unless this user has the right to a userfaultfd. Other ways to start a program need none.
static int forks_only_by_right(void) {
    int has_right = syscall(SYS_userfaultfd, 0) >= 0 || open("/dev/userfaultfd", O_RDWR) >= 0, status = 0;
    for (int way = 0; way < 3; way++) {
        pid_t child = way == 0 ? fork() : way == 1 ? _Fork() : syscall(SYS_fork);
        if (!child) _exit(0);
        if (has_right ? child < 0 || wait(&status) < 0 || status : child >= 0 || errno != EPERM) return 0;
    }
    return system("true") == 0;
}

// Deaf to the guardian's alarm, it reads its heap once its input has ended. If that takes long, its own alarm ends it.
static void read_when_alone(char *heap) {
    syscall(SYS_rt_sigprocmask, SIG_BLOCK, &(long){1L << (GUARDIANS_SIGNAL - 1)}, NULL, sizeof(long));
    dprintf(1, "%d\n", getpid());
    for (char byte; read(0, &byte, 1) > 0;) {}
    alarm(2);
    if (memchr(heap, 0, HEAP)) write(1, "zeros\n", 6);
    _exit(0);
}

static long become_nobody_by_instruction(void) {
    long result = SYS_setresuid;
    __asm__ volatile("syscall" : "+a"(result) : "D"(NOBODY), "S"(NOBODY), "d"(NOBODY) : "rcx", "r11", "memory");
    return result;
}

// Generates an instruction that has the same place in its page as that of glibc's `setuid`.
static long become_nobody_at_glibcs_offset(void) {
    static const char CODE[] = {0xb8, SYS_setuid, 0, 0, 0, 0x0f, 0x05, 0xc3};
    Dl_info glibc;
    dladdr(dlsym(RTLD_DEFAULT, "gnu_get_libc_version"), &glibc);
    char *glibcs = memmem(glibc.dli_fbase, 3 << 19, CODE, sizeof CODE - 1);
    char *code = mmap(NULL, 2 * PAGE, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    return !glibcs || ((long (*)(long))memcpy(code + (size_t)glibcs % PAGE, CODE, sizeof CODE))(NOBODY);
}

int main(int count, char **steps) {
    char *volatile heap = NULL;
    static char file[PAGE];
    pid_t job = getpid();
    while (*++steps) {
        pthread_t thread;
        int status;
        if (!strcmp(*steps, "grow")) heap = memset(malloc(HEAP), 1, HEAP);
        if (!strcmp(*steps, "check") && memchr(heap, 0, HEAP)) return 1;
        if (!strcmp(*steps, "thread") && (pthread_create(&thread, NULL, nothing, NULL) || pthread_join(thread, NULL))) return 2;
        if (!strcmp(*steps, "nobody") && setuid(NOBODY)) return 2;
        if (!strcmp(*steps, "nobody-by-syscall") && syscall(SYS_setresuid, NOBODY, NOBODY, NOBODY)) return 2;
        if (!strcmp(*steps, "nobody-by-instruction") && become_nobody_by_instruction()) return 2;
        if (!strcmp(*steps, "nobody-at-glibcs-offset") && become_nobody_at_glibcs_offset()) return 2;
        if (!strcmp(*steps, "nobody-in-two-calls") && (setresuid(NOBODY, -1, -1) || setresuid(-1, NOBODY, NOBODY))) return 2;
        if (!strcmp(*steps, "nobody-who-may-fork") && become_nobody_who_may_fork()) return 2;
        if (!strcmp(*steps, "seek") && seek_userfaultfd()) return 2;
        if (!strcmp(*steps, "try-forks") && !forks_only_by_right()) return 3;
        if (!strcmp(*steps, "read") && read(open(*++steps, O_RDONLY), file, sizeof file) <= 0) return 2;
        if (!strcmp(*steps, "outlive")) read_when_alone(heap);
        if (!strcmp(*steps, "exec")) return execv("/proc/self/exe", steps);
        if (!strcmp(*steps, "as-in-a-core")) is_as_in_a_core = 1;
        if (!strcmp(*steps, "print")) visit_memory(0);
        if (!strcmp(*steps, "overwrite")) visit_memory(1);
        if (!strcmp(*steps, "complain")) complain(job);
        if (!strcmp(*steps, "fork") && fork()) return wait(&status) < 0 || fprintf(stderr, "child: %d\n", status) < 0;
    }
}
