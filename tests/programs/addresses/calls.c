// Makes system calls by bare instructions. Arguments: what to do, and where the instructions lie: "linked", "generated", "hinted",
// "dictated", "slipped-in", "stack", "deep-stack", an address, or a library to open.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#define IS(text, word) !strcmp(text, word)
enum { PAGE = 4096, TABLE_BYTES = 3 * PAGE, HEAP_BYTES = 128 << 20 };

__attribute__((weak)) const char *instructions(void);
__attribute__((weak)) void bare_exit(void);

static const char *table;

static long call(size_t offset, long number, long a, long b, long c, long d);

static const char *fill(char *code) {
    for (int at = 0; at < TABLE_BYTES; at++) code[at] = "\x0f\x05\xc3"[at % 3];
    return code;
}

// Where the first such call after one of glibc's functions returns to.
static size_t glibcs_return(const char *name, int number) {
    char code[] = {0xb8, number, 0, 0, 0, 0x0f, 0x05};
    char *original = memmem(dlsym(RTLD_DEFAULT, name), 2 << 20, code, sizeof code);
    if (!original) exit(1);
    return (size_t)original + sizeof code;
}

static const char *find_table(const char *place) {
    if (IS(place, "linked")) return instructions();
    if (*place == '0') return (const char *)strtoul(place, NULL, 16);
    if (*place == '/') return ((const char *(*)(void))dlsym(dlopen(place, RTLD_NOW), "instructions"))();
    // That is where the libraries of a program without a limit on its stack may lie.
    void *address = IS(place, "generated") ? NULL : (void *)(0x1000L << 32);
    int flags = MAP_PRIVATE | MAP_ANONYMOUS | (IS(place, "dictated") ? MAP_FIXED_NOREPLACE : 0);
    if (IS(place, "slipped-in")) {
        char *code = mmap(address, TABLE_BYTES, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0);
        table = find_table(instructions ? "linked" : "generated");
        if (call(glibcs_return("gnu_get_libc_version", SYS_mprotect), SYS_mprotect, (long)fill(code), TABLE_BYTES, PROT_READ | PROT_EXEC, 0)) exit(1);
        return code;
    }
    return fill(mmap(address, TABLE_BYTES, PROT_READ | PROT_WRITE | PROT_EXEC, flags, -1, 0));
}

// Makes a call that returns to this offset in its page.
__attribute__((noinline)) static long call(size_t offset, long number, long a, long b, long c, long d) {
    const char *entry = table;
    while ((size_t)(entry + 2) % PAGE != offset % PAGE) entry += 3;
    register long fourth __asm__("r10") = d, fifth __asm__("r8") = -1, sixth __asm__("r9") = 0;
    __asm__ volatile("sub $128, %%rsp; call *%1; add $128, %%rsp"
                     : "+a"(number)
                     : "b"(entry), "D"(a), "S"(b), "d"(c), "r"(fourth), "r"(fifth), "r"(sixth)
                     : "rcx", "r11", "memory");
    return number;
}

static void set_like_glibc(int signal, void *handler, void *restorer) {
    void *action[4] = {handler, (void *)0x14000000, restorer};
    if (call(glibcs_return("__libc_sigaction", SYS_rt_sigaction), SYS_rt_sigaction, signal, (long)action, 0, 8)) exit(1);
}

static _Atomic long *_Atomic shared_values;
static atomic_long shared_rows, done, old_values;

// It reads an atomic that its own thread has stored, which C requires it to see.
static void look(int signal) {
    long i = atomic_load_explicit(&done, memory_order_relaxed);
    if (i) old_values += atomic_load_explicit(&shared_values[i * 1000003 % shared_rows], memory_order_relaxed) != -i;
}

__attribute__((naked)) static void restore(void) { __asm__("mov $15, %eax; syscall"); }

__attribute__((noinline)) static void scatter(_Atomic long *values, long rows) {
    for (long i = 1; i < rows / 512; i++) {
        atomic_store_explicit(&values[i * 1000003 % rows], -i, memory_order_relaxed);
        atomic_store_explicit(&done, i, memory_order_relaxed);
    }
}

static void handle(long rows, int has_handler) {
    _Atomic long *values = shared_values = malloc((shared_rows = rows) * sizeof *values);
    for (long i = 0; i < rows; i++) ((volatile long *)values)[i] = 1;
    if (has_handler) {
        set_like_glibc(SIGALRM, look, restore);
        setitimer(ITIMER_REAL, &(struct itimerval){{0, 2000}, {0, 2000}}, NULL);
    }
    scatter(values, rows);
    if (has_handler) set_like_glibc(SIGALRM, SIG_IGN, NULL);
    printf("%ld old values\n", old_values);
}

static void sum_after(pid_t job, volatile char *data) {
    // It ends the job's wait, if there is one.
    for (int tries = 0; tries < 100 && getppid() == job; tries++) usleep(10000);
    long sum = 0;
    for (int at = 0; at < HEAP_BYTES; at += PAGE) sum += data[at];
    printf("%ld\n", sum);
}

static void leave_a_child(const char *what) {
    volatile char *data = memset(malloc(HEAP_BYTES), 4, HEAP_BYTES);
    pid_t job = getpid();
    if (fork()) {
        if (IS(what, "exit-constant")) bare_exit();
        if (IS(what, "exit-i386")) __asm__ volatile("int $0x80" : : "a"(252), "b"(0) : "memory");
        call(0, SYS_exit_group, 0, 0, 0, 0);
    }
    sum_after(job, data);
}

static void tick(int signal) {}

static void *exit_with_7(void) { return (void *)call(0, SYS_exit_group, 7, 0, 0, 0); }

static void *exit_when_told(void *pipe) { return read(*(int *)pipe, &(char){0}, 1) == 1 ? exit_with_7() : NULL; }

// A child exits by the same instruction, and so does one with a handler of its own. Then a thread does, which is older than the fork.
static void exit_in_other_ways(void) {
    int ends[2], status;
    pthread_t thread;
    pipe(ends);
    pthread_create(&thread, NULL, exit_when_told, ends);
    volatile char *data = memset(malloc(HEAP_BYTES), 4, HEAP_BYTES);
    if (!fork()) exit_with_7();
    if (wait(&status) < 0 || status != 7 << 8) exit(1);
    if (!fork()) signal(SIGSYS, tick), exit_with_7(), _exit(0);
    if (wait(&status) < 0 || status != 7 << 8) exit(1);
    signal(SIGSYS, tick);
    pid_t job = getpid();
    if (fork()) write(ends[1], "", 1), pthread_join(thread, NULL), exit(1);
    sum_after(job, data);
}

static void *tell_robust_list(void *unused) {
    void *head = NULL;
    syscall(SYS_get_robust_list, 0, &head, &(size_t){0});
    return head;
}

static void start_thread_of_second_libc(void) {
    void *library = dlmopen(LM_ID_NEWLM, "libc.so.6", RTLD_NOW), *head;
    pthread_t thread;
    ((typeof(pthread_create) *)dlsym(library, "pthread_create"))(&thread, NULL, tell_robust_list, NULL);
    ((typeof(pthread_join) *)dlsym(library, "pthread_join"))(thread, &head);
    puts(head ? "robust" : "not robust");
}

// A child's `exit` must not fail, as it would if the gate stopped it.
static void exit_under_a_timer(void) {
    int failures = 0, status;
    for (int round = 0; round < 300; round++) {
        if (!fork()) {
            sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, NULL);
            setitimer(ITIMER_REAL, &(struct itimerval){{0, 50}, {0, 50}}, NULL);
            round % 2 ? exit(7) : quick_exit(7);
        }
        wait(&status);
        failures += status != 7 << 8;
    }
    printf("%d failures\n", failures);
}

static void *spawn(void *unused) {
    for (;;) system("test $(ulimit -s) = 4096 || echo a child has the wrong limit");
}

static void print_limits(void) {
    struct rlimit limit;
    pthread_attr_t attributes;
    size_t bytes;
    getrlimit(RLIMIT_STACK, &limit);
    pthread_getattr_default_np(&attributes);
    pthread_attr_getstacksize(&attributes, &bytes);
    printf("%lu %lu %zu %ld\n", limit.rlim_cur, limit.rlim_max, bytes, sysconf(_SC_ARG_MAX));
    fflush(stdout);
}

static void stay(void) {
    for (;;) pause();
}

static void *allocate_for_ever(void *volatile block) {
    for (;;) block = malloc(4 << 20), free(block);
}

int main(int count, char **arguments) {
    const char *what = arguments[1];
    if (count > 2 && strstr(arguments[2], "stack") && *arguments[2] != '/') {
        table = fill(alloca(IS(arguments[2], "deep-stack") ? 17L << 30 : TABLE_BYTES));
    } else if (count > 2) {
        table = find_table(arguments[2]);
    }
    if (IS(what, "offset-of-mprotect")) printf("%zu", glibcs_return("gnu_get_libc_version", SYS_mprotect) % PAGE);
    if (IS(what, "train")) handle(3300000, 0);
    if (IS(what, "handler")) handle(HEAP_BYTES / sizeof(long), 1);
    if (IS(what, "exit") || IS(what, "exit-constant") || IS(what, "exit-i386")) leave_a_child(what);
    if (IS(what, "unseen")) {
        if (call(2, SYS_rt_sigaction, SIGUSR1, (long)(void *[4]){tick}, 0, 8)) return 1;
        handle(HEAP_BYTES / sizeof(long), 0);
    }
    if (IS(what, "unseen-and-stuck")) {
        handle(HEAP_BYTES / sizeof(long), 0);
        if (call(2, SYS_rt_sigaction, SIGUSR1, (long)(void *[4]){stay, (void *)0x04000000, stay}, 0, 8)) return 1;
        for (pthread_t thread, count = 0; count < 50; count++)
            pthread_create(&thread, NULL, allocate_for_ever, NULL), usleep(1000), pthread_kill(thread, SIGUSR1);
        stay();
    }
    if (IS(what, "other-exits")) exit_in_other_ways();
    if (IS(what, "second-libc")) start_thread_of_second_libc();
    if (IS(what, "children-exit")) exit_under_a_timer();
    if (IS(what, "map")) {
        long start = call(0, SYS_mmap, 0, HEAP_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS);
        puts(start >> 44 == 4 ? "far" : "local");
    }
    if (IS(what, "foreign")) {
        // Neither sets anything, as there is no signal 0.
        long i386 = 174;
        __asm__ volatile("int $0x80" : "+a"(i386) : "b"(0), "c"(0), "d"(0), "S"(8) : "r8", "r9", "r10", "r11", "memory");
        printf("%ld\n", i386);
    }
    if (IS(what, "x32")) syscall(0x40000000 | 512, 0, 0, 0, 8);
    if (IS(what, "exec-beside-spawns")) {
        pthread_create(&(pthread_t){0}, NULL, spawn, NULL);
        for (int round = 0; round < 3000; round++) execl("/", "/", NULL);
        execl(arguments[0], arguments[0], "nothing", NULL);
    }
    if (IS(what, "limits")) {
        print_limits();
        execl("/", "/", NULL);
        print_limits();
        system("ulimit -s");
        execl(arguments[0], arguments[0], "last-limits", NULL);
    }
    if (IS(what, "last-limits")) print_limits();
}
