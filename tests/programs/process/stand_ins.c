// Uses of the functions that the runtime stands in for. Each case prints the same as its stock build.
//
//   stand_ins CASE [ARGUMENT]
#define _GNU_SOURCE
#include <dlfcn.h>
#include <elf.h>
#include <fcntl.h>
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <unistd.h>

#define CHECK(condition) ((condition) ? (void)0 : (printf("line %d: %s\n", __LINE__, #condition), exit(1)))

enum { PAGE = 4096, MIB = 1 << 20, ANONYMOUS = MAP_PRIVATE | MAP_ANONYMOUS };

static char *argument, **first_environment;

static void fill_heap(int mib) {
  for (int i = 0; i < mib; i++) {
    volatile char *block = malloc(MIB);
    CHECK(block);
    for (int at = 0; at < MIB; at += PAGE) block[at] = 1;
  }
}

static void first_calls_keep_dlerror(void) {
  pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
  CHECK(!dlopen("/no/such/library.so", RTLD_NOW));
  pthread_mutex_lock(&mutex), pthread_mutex_unlock(&mutex), pthread_mutex_trylock(&mutex);
  signal(SIGUSR1, SIG_IGN), fclose(fopen("/dev/null", "r"));
  CHECK(dlerror());
}

static pthread_barrier_t all;

static void *work(void *number) {
  void *volatile mine = number;
  pthread_barrier_wait(&all);
  return mine;
}

static void stacks_from_the_heap(void) {
  enum { THREADS = 32, STACK = 64 << 10 };
  pthread_t threads[THREADS];
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_barrier_init(&all, NULL, THREADS);
  alarm(300);
  for (long i = 0; i < THREADS; i++) {
    void *stack = aligned_alloc(PAGE, STACK), *told;
    size_t bytes;
    CHECK(pthread_attr_setstack(&attributes, stack, STACK) == 0);
    CHECK(pthread_attr_getstack(&attributes, &told, &bytes) == 0 && told == stack && bytes == STACK);
    CHECK(pthread_create(&threads[i], &attributes, work, (void *)i) == 0);
  }
  for (long i = 0; i < THREADS; i++) {
    void *result;
    CHECK(pthread_join(threads[i], &result) == 0 && result == (void *)i);
  }
}

// The job says that it has refused the allocation.
static void output_on_descriptor_2(void) {
  close(2);
  CHECK(open(argument, O_WRONLY | O_CREAT | O_CLOEXEC, 0600) == 2 && write(2, "data", 4) == 4);
  void *volatile too_large = malloc((size_t)1 << 40);
  CHECK(too_large == NULL);
}

// glibc unmaps a block of this size.
static void freeing_a_guard_page(void) {
  for (int protection = PROT_NONE; protection <= PROT_READ; protection++) {
    void *volatile stack = aligned_alloc(PAGE, (1 + protection) * MIB);
    CHECK(mprotect(stack, PAGE, protection) == 0);
    free(stack);
    fill_heap(2);
  }
}

static void walking_to_the_auxiliary_vector(void) {
  char **entry = first_environment;
  while (*entry) CHECK(strncmp(*entry++, "FARSIDE_JOB", 11));
  Elf64_auxv_t *pair = (void *)(entry + 1);
  while (pair->a_type != AT_NULL && pair->a_type != AT_PAGESZ) pair++;
  CHECK(pair->a_un.a_val == PAGE && getauxval(AT_PAGESZ) == PAGE);
}

static int maps_at(char *hint, int protection) {
  char *got = mmap(hint, 8 * MIB, protection, ANONYMOUS, -1, 0);
  if (got != hint) munmap(got, 8 * MIB);
  return got == hint;
}

static void insisting_on_addresses(void) {
  char *hint = (char *)(1L << 42);
  CHECK(maps_at(hint, PROT_READ | PROT_WRITE) || maps_at(hint, PROT_READ | PROT_WRITE));
  int tries = 0;
  while (!maps_at(hint += 1 << 30, PROT_NONE)) CHECK(++tries < 1000);
  // Another mapping comes before each try.
  for (hint += 1 << 30; munmap(mmap(NULL, MIB, PROT_NONE, ANONYMOUS, -1, 0), MIB) || !maps_at(hint, PROT_NONE);) CHECK(++tries < 1000);
}

// It would exceed its budget if these were local.
static void suggesting_an_address(void) {
  for (int round = 0; round < 4; round++) CHECK(!maps_at((char *)(1L << 43), PROT_NONE));
  for (int round = 0; round < 3; round++) {
    char *got = mmap((char *)(1L << 42), 80 * MIB, PROT_READ | PROT_WRITE, ANONYMOUS, -1, 0);
    CHECK(got != MAP_FAILED);
    munmap(memset(got, 1, 80 * MIB), 80 * MIB);
  }
}

static sigjmp_buf before_opening;

static void give_up(int signal) { siglongjmp(before_opening, 1); }

// Nobody ever opens the other end.
static void jumping_out_of_fopen(void) {
  static volatile int is_opening;
  CHECK(mkfifo(argument, 0600) == 0);
  signal(SIGALRM, give_up);
  sigsetjmp(before_opening, 1);
  if (!is_opening++) setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = 200000}, NULL), fopen(argument, "r");
  fill_heap(96);
}

#define CASE(name) {#name, name}

static const struct {
  const char *name;
  void (*run)(void);
} cases[] = {
    CASE(first_calls_keep_dlerror),
    CASE(stacks_from_the_heap),
    CASE(output_on_descriptor_2),
    CASE(freeing_a_guard_page),
    CASE(walking_to_the_auxiliary_vector),
    CASE(insisting_on_addresses),
    CASE(suggesting_an_address),
    CASE(jumping_out_of_fopen),
};

int main(int argc, char **argv, char **environment) {
  argument = argv[2], first_environment = environment;
  for (size_t i = 0; i < sizeof cases / sizeof *cases; i++)
    if (strcmp(argv[1], cases[i].name) == 0) return cases[i].run(), puts("done"), 0;
  return 2;
}
