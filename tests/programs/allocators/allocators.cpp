// A program that may be given any allocator. Each case prints the same as its stock build.
//
//   allocators CASE [LIBRARY]
#include <dlfcn.h>
#include <malloc.h>
#include <pthread.h>
#include <sys/wait.h>
#include <ucontext.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <new>
#include <string>
#include <thread>
#include <vector>

#define CHECK(condition) ((condition) ? (void)0 : (printf("line %d: %s\n", __LINE__, #condition), exit(1)))

constexpr size_t PAGE = 4096, MIB = 1 << 20;

// 120 MiB in all.
static void fill_rows() {
  std::vector<std::thread> threads;
  for (int thread = 0; thread < 2; thread++)
    threads.emplace_back([] {
      std::vector<std::string> rows;
      for (int row = 0; row < 6000; row++) rows.emplace_back(10000, char(row));
      for (int row = 0; row < 6000; row++) CHECK(rows[row][row] == char(row));
    });
  for (auto &thread : threads) thread.join();
  for (int block = 0; block < 200; block++) memset(*new char *(new char[200000]), 1, 200000);
}

// Blocks pass between the C library, the program and the allocator's own interface.
static void mix_interfaces() {
  auto sized_free = reinterpret_cast<void (*)(void *, size_t, int)>(dlsym(RTLD_DEFAULT, "sdallocx"));
  auto own_free = reinterpret_cast<void (*)(void *)>(dlsym(RTLD_DEFAULT, "mi_free"));
  for (int i = 0; i < 20000; i++) {
    void *volatile block = reallocarray(strdup("row"), 10, 10);
    CHECK(malloc_usable_size(block) >= 100 && strcmp(static_cast<char *>(block), "row") == 0);
    sized_free ? sized_free(block, 100, 0) : own_free ? own_free(block) : free(block);
  }
  fclose(fopen("/dev/null", "r"));
}

static void mix_interfaces_and_fork() {
  mix_interfaces();
  int status;
  if (fork() == 0) mix_interfaces(), _exit(0);
  CHECK(wait(&status) > 0 && status == 0);
}

// The lenders have far less than this.
static void allocate_until_refused() {
  for (int mib = 0; mib < 1024; mib++) {
    char *volatile block = static_cast<char *>(malloc(MIB));
    if (!block) return;
    memset(block, 1, MIB);
  }
  CHECK(!"refused");
}

static void move_the_break() {
  char *start = static_cast<char *>(sbrk(0));
  for (size_t at = 0; at < 96 * MIB; at += 25 * PAGE) CHECK(memset(sbrk(25 * PAGE), 7, 25 * PAGE) == start + at);
  CHECK(brk(start + 3 * PAGE) == 0 && sbrk(8 * MIB) == start + 3 * PAGE);
  CHECK(start[0] == 7 && start[5 * PAGE] == 0 && start[7 * MIB] == 0 && brk(start) == 0);
}

static void use_a_handle(const char *plugin) {
  void *libc = dlopen("libc.so.6", RTLD_NOW);
  for (auto name : {"free", "__libc_free"}) reinterpret_cast<void (*)(void *)>(dlsym(libc, name))(strdup("row"));
  // Programs that were built before glibc 2.26 may call this.
  reinterpret_cast<void (*)(void *)>(dlvsym(libc, "cfree", "GLIBC_2.2.5"))(strdup("row"));
  auto allocate = reinterpret_cast<void *(*)(size_t)>(dlsym(libc, "malloc"));
  free(memset(allocate(96 * MIB), 1, 96 * MIB));
  auto work = reinterpret_cast<int (*)(size_t)>(dlsym(dlopen(plugin, RTLD_NOW | RTLD_DEEPBIND), "work"));
  CHECK(work(96 * MIB) == 0);
}

// Each fiber opens a stream with so little of its stack left in the page that the allocator crosses into the next, which is far.
static void open_streams_on_fibers() {
  constexpr size_t FIBERS = 256, STACK = 64 << 10, HEAP = 64 * MIB;
  std::atomic<bool> is_over = false;
  auto *heap = static_cast<volatile char *>(malloc(HEAP));
  std::thread faulting([&] {
    for (size_t at = 0; !is_over; at = (at + 5 * MIB + PAGE) % HEAP) heap[at] = 1;
  });
  ucontext_t home, fiber;
  alarm(500);
  for (size_t i = 0; i < 2 * FIBERS; i++) {
    char *stack = static_cast<char *>(aligned_alloc(PAGE, STACK));
    getcontext(&fiber);
    fiber.uc_link = &home, fiber.uc_stack = {stack, 0, STACK - PAGE + 64 + i % FIBERS * 16};
    makecontext(&fiber, [] { fopen("/dev/null", "r"); }, 0);
    swapcontext(&home, &fiber);
  }
  is_over = true, faulting.join();
  // No lock of glibc's allocator can hold up a fault if the job, once started, never uses it.
  if (getenv("EXPECT_A_JOB")) CHECK(((struct mallinfo(*)())dlsym(RTLD_DEFAULT, "__libc_mallinfo"))().uordblks < 16 << 10);
}

// The stacks overfill glibc's cache of them, which in a child begins with those of its parent's threads.
static void end_threads_in_a_child() {
  int status;
  if (fork()) return CHECK(wait(&status) > 0 && status == 0);
  pthread_attr_t attributes;
  pthread_t threads[4];
  CHECK(!pthread_attr_init(&attributes) && !pthread_attr_setstacksize(&attributes, 16 * MIB));
  for (auto &thread : threads) CHECK(!pthread_create(&thread, &attributes, [](void *nothing) { return nothing; }, nullptr));
  for (auto thread : threads) CHECK(!pthread_join(thread, nullptr));
  _exit(0);
}

int main(int, char **words) {
  std::string name = words[1];
  if (name == "fill_rows") fill_rows();
  else if (name == "mix_interfaces") mix_interfaces_and_fork();
  else if (name == "allocate_until_refused") allocate_until_refused();
  else if (name == "end_threads_in_a_child") end_threads_in_a_child();
  else if (name == "move_the_break") move_the_break();
  else if (name == "use_a_handle") use_a_handle(words[2]);
  else if (name == "open_streams_on_fibers") open_streams_on_fibers();
  else return 2;
  puts("done");
}
