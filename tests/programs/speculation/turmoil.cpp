// Loops that only the general tier can follow, left and disturbed in every way at once.
//
// Each worker looks rows up through function pointers, some of which throw or jump out. Meanwhile a timer's handler calls
// the same functions, and another thread protects, purges, moves and frees memory that only the workers' twins read. It
// forks too, and loads and unloads a tuned library if it is given one. Workers end and start again after each round.
#include <dlfcn.h>
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <map>
#include <stdexcept>
#include <string>
#include <thread>
#include <vector>

using u64 = uint64_t;

constexpr u64 WORKERS = 3, CELLS = 12 << 20, SHARE = CELLS / WORKERS, ROWS = 1 << 14, KINDS = 64, PAGE = 4096, BAIT_BYTES = 6 << 20;

struct Worker {
    u64 index, sum, throws, jumps, unwound;
    std::map<std::string, u64> names;
    jmp_buf out;
};

using Step = u64(Worker &, u64 key);
static u64 *table;
static Step *steps[KINDS];
static std::atomic<u64> *counts, signals;
static std::atomic<u64 *> bait;
static std::atomic<bool> is_done;

static u64 mix(u64 x) { return (x ^ x >> 31) * 0xd6e8feb86659fd93 >> 11; }
// The low bits of a cell never change.
static u64 &cell(Worker &worker, u64 key) { return table[worker.index * SHARE + mix(key) % SHARE]; }

static u64 look_up(Worker &worker, u64 key) { return cell(worker, cell(worker, key)); }
static u64 update(Worker &worker, u64 key) { return cell(worker, key) += key * KINDS; }
static u64 count(Worker &, u64 key) { return counts[mix(key) % (CELLS / 8)]++, 0; }
static u64 name(Worker &worker, u64 key) { return worker.names["a name too long to be short: " + std::to_string(key % 4096)] += key; }
static u64 throw_out(Worker &worker, u64 key) {
    struct Guard {
        u64 &cell, &unwound;
        ~Guard() { cell += KINDS, unwound++; }
    } guard{cell(worker, key), worker.unwound};
    if (steps[1](worker, key + 1) >> 8 & 1) throw std::range_error(std::to_string(guard.cell));
    return 1;
}
static u64 jump_out(Worker &worker, u64 key) {
    if (update(worker, key) >> 8 & 1) longjmp(worker.out, 1);
    return 2;
}
static u64 take_bait(Worker &, u64 key) { return bait.load()[mix(key) % (BAIT_BYTES / 8)]++; }

// Only a far cell says that a row of the last kind is to be skipped, so a twin takes it.
__attribute__((noinline)) static void run(Worker &worker, u64 &row, u64 end) {
    while (row < end) {
        u64 key = mix(row++), &first = cell(worker, key), kind = (&first - table) % KINDS;
        try {
            if (first % KINDS != KINDS - 1) worker.sum += steps[kind](worker, key + 1);
        } catch (const std::range_error &error) {
            worker.throws++, worker.sum += atol(error.what());
        }
    }
}

static void work(Worker *worker, u64 round) {
    static thread_local u64 row;
    row = round * ROWS;
    if (setjmp(worker->out)) worker->jumps++;
    run(*worker, row, (round + 1) * ROWS);
}

static void count_signal(int) {
    Worker *nobody = (Worker *)table;
    steps[2](*nobody, signals++);
}

static void disturb(const char *library) {
    for (u64 turn = 0; !is_done; turn++) {
        char *block = (char *)mmap(0, BAIT_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        bait = (u64 *)memset(block, 1, BAIT_BYTES);
        usleep(2000);
        switch (turn % 5) {
        case 0: mprotect(block + PAGE, BAIT_BYTES / 2, PROT_NONE); break;
        case 1: madvise(block + PAGE, BAIT_BYTES / 2, MADV_DONTNEED); break;
        case 2: block = (char *)mremap(block, BAIT_BYTES, 2 * BAIT_BYTES, MREMAP_MAYMOVE), munmap(block + BAIT_BYTES, BAIT_BYTES); break;
        case 3:
            if (pid_t child = fork()) waitpid(child, 0, 0);
            else _exit(0);
            break;
        case 4:
            if (void *handle = library ? dlopen(library, RTLD_NOW) : 0) {
                __atomic_store_n(&steps[KINDS - 1], (Step *)dlsym(handle, "plugin"), __ATOMIC_RELAXED);
                usleep(5000);
                __atomic_store_n(&steps[KINDS - 1], take_bait, __ATOMIC_RELAXED);
                dlclose(handle);
            }
        }
        usleep(2000);
        munmap(block, BAIT_BYTES);
    }
}

int main(int count_of_words, char **words) {
    u64 rounds = atol(words[1]);
    table = new u64[CELLS], counts = new std::atomic<u64>[CELLS / 8]();
    for (u64 i = 0; i < CELLS; i++) table[i] = i;
    for (u64 i = 0; i < KINDS; i++) steps[i] = i % 4 == 0 ? look_up : i % 4 == 2 ? count : update;
    steps[3] = name, steps[5] = throw_out, steps[7] = jump_out, steps[KINDS - 1] = take_bait;

    struct sigaction action = {};
    action.sa_handler = count_signal, action.sa_flags = SA_RESTART;
    sigaction(SIGPROF, &action, 0);
    itimerval timer = {{0, 1000}, {0, 1000}};
    setitimer(ITIMER_PROF, &timer, 0);
    std::thread disturber(disturb, words[2]);
    std::vector<Worker> workers(WORKERS);
    for (u64 round = 0; round < rounds; round++) {
        std::vector<std::thread> threads;
        for (u64 i = 0; i < WORKERS; i++) workers[i].index = i, threads.emplace_back(work, &workers[i], round);
        for (auto &thread : threads) thread.join();
    }
    is_done = true;
    disturber.join();
    signal(SIGPROF, SIG_IGN);

    u64 digest = 0, total = 0;
    for (u64 i = 0; i < CELLS; i++) digest = digest * 31 + table[i];
    for (u64 i = 0; i < CELLS / 8; i++) total += counts[i];
    printf("table %016lx, %lu counted\n", digest, total - signals);
    for (auto &worker : workers)
        printf("%016lx: %lu throws, %lu unwound, %lu jumps, %zu names\n", worker.sum, worker.throws, worker.unwound, worker.jumps, worker.names.size());
}
