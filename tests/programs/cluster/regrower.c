// Gives parts of its memory back, and takes more. It exits with 3 if that is refused, and aborts at a wrong word.
//
//   regrower HOW                  makes 100 MiB, keeps about a seventh, waits for a line, and makes 80 MiB more
//   regrower regrow               unmaps the end of 100 MiB, and makes the rest 104
//   regrower cut                  unmaps the start and the middle of 100 MiB, and makes the part between them 104
//   regrower fill BYTES MIB       allocates blocks of one size
//   regrower random SEED STEPS    does all kinds at random on three threads, beside syncs and forks
#define _GNU_SOURCE
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
#if __has_include(<farside.h>)
#include <farside.h>
#else
#define farside_sync() 0
#endif

enum { MIB = 1 << 20, MARK_STEP = 256 << 10, PIECES = 24, THREADS = 3 };
enum kind { BLOCK, MAPPING, REOPENED };

// Every MARK_STEP bytes, a word counts up from `mark`.
struct piece {
    char *start;
    size_t bytes, mark;
    enum kind kind;
};

static void check(struct piece p) {
    for (size_t at = 0; at < p.bytes; at += MARK_STEP)
        if (*(size_t *)(p.start + at) != p.mark + at) abort();
}

// Marks the part from `from` on, where nothing may show of what others have left.
static void fill(struct piece p, size_t from, int is_zeroed) {
    for (size_t at = from; at < p.bytes; at += MARK_STEP) {
        size_t *words = (size_t *)(p.start + at);
        if (is_zeroed && (words[0] || words[MARK_STEP / 16])) abort();
        words[0] = p.mark + at;
    }
}

// Likewise once the piece has been on the lenders. It then leaves words there that a later line must not see.
static void check_last(struct piece p) {
    check(p);
    for (size_t at = MARK_STEP / 2; at < p.bytes; at += MARK_STEP) *(size_t *)(p.start + at) = 1;
}

static char *map(char *at, size_t bytes, int protection) {
    char *start = mmap(at, bytes, protection, MAP_PRIVATE | MAP_ANONYMOUS | (at ? MAP_FIXED : 0), -1, 0);
    return start == MAP_FAILED ? NULL : start;
}

static struct piece make(enum kind kind, size_t bytes, size_t mark) {
    char *start = kind == BLOCK ? calloc(1, bytes) : map(NULL, bytes, kind == MAPPING ? PROT_READ | PROT_WRITE : PROT_NONE);
    if (!start || (kind == REOPENED && mprotect(start, bytes, PROT_READ | PROT_WRITE))) exit(3);
    struct piece p = {start, bytes, mark, kind};
    fill(p, 0, 1);
    return p;
}

static void step(struct piece *p, unsigned *seed) {
    size_t mark = (size_t)rand_r(seed) << 32, bytes = (1 + rand_r(seed) % (rand_r(seed) % 4 ? 8 : 96)) * MARK_STEP;
    if (!p->bytes) return (void)(*p = make(rand_r(seed) % 3, bytes, mark));
    check(*p);
    size_t cut = rand_r(seed) % (p->bytes / MARK_STEP) * MARK_STEP, old_bytes = p->bytes;
    switch (rand_r(seed) % 5) {
    case 0:
        check_last(*p);
        if (rand_r(seed) % 4 == 0 && farside_sync()) abort();
        p->kind == BLOCK ? free(p->start) : (void)munmap(p->start, p->bytes);
        p->bytes = 0;
        break;
    case 1:
        p->start = p->kind == BLOCK ? realloc(p->start, bytes) : mremap(p->start, p->bytes, bytes, MREMAP_MAYMOVE);
        if (!p->start || p->start == MAP_FAILED) exit(3);
        p->bytes = bytes;
        fill(*p, old_bytes, p->kind != BLOCK);
        break;
    case 2:
        if (p->kind != BLOCK && cut && !munmap(p->start + p->bytes - cut, cut)) p->bytes -= cut;
        break;
    case 3:
        if (p->kind != BLOCK && cut && !munmap(p->start, cut)) *p = (struct piece){p->start + cut, p->bytes - cut, p->mark + cut, p->kind};
        break;
    case 4:
        if (p->kind == REOPENED) {
            if (!map(p->start + cut, p->bytes - cut, PROT_NONE) || mprotect(p->start + cut, p->bytes - cut, PROT_READ | PROT_WRITE)) exit(3);
            fill(*p, cut, 1);
        }
    }
}

static int steps;

static void *work(void *argument) {
    unsigned seed = (size_t)argument;
    struct piece pieces[PIECES] = {0};
    pid_t child = 0;
    int status, go[2];
    for (int count = 1; count <= steps || child; count++) {
        step(&pieces[rand_r(&seed) % PIECES], &seed);
        if (count % 100 == 50) {
            if (pipe(go) || (child = fork()) < 0) abort();
            if (child) continue;
            if (read(go[0], &status, 1) != 1) abort();
            for (int i = 0; i < PIECES; i++) check(pieces[i]);
            _exit(0);
        } else if (count % 100 == 80) {
            if (write(go[1], "", 1) != 1 || waitpid(child, &status, 0) != child || status) abort();
            child = close(go[0]) | close(go[1]);
        }
    }
    for (int i = 0; i < PIECES; i++) check(pieces[i]);
    return NULL;
}

// Leaves the pieces that stay in `kept`.
static void shrink(const char *how, struct piece *kept) {
    if (!strcmp(how, "scattered")) {
        struct piece all[100];
        for (int i = 0; i < 100; i++) all[i] = make(BLOCK, MIB, i);
        for (int i = 0; i < 100; i++) check_last(all[i]);
        for (int i = 0; i < 100; i++) i % 7 ? free(all[i].start) : (void)(*kept++ = all[i]);
        return;
    }
    if (!strcmp(how, "sbrk")) fill(*kept = (struct piece){sbrk(100 * MIB), 100 * MIB, 1}, 0, 1);
    else *kept = make(MAPPING, 100 * MIB, 1);
    check_last(*kept);
    kept->bytes = 12 * MIB;
    if (!strcmp(how, "sbrk")) sbrk(-88 * MIB);
    else if (!strcmp(how, "mremap")) mremap(kept->start, 100 * MIB, 12 * MIB, MREMAP_MAYMOVE);
    else if (!strcmp(how, "end")) munmap(kept->start + 12 * MIB, 88 * MIB);
    else if (!munmap(kept->start, 88 * MIB)) kept->start += 88 * MIB, kept->mark += 88 * MIB;
}

static int grow_a_cut_mapping(void) {
    struct piece all = make(MAPPING, 100 * MIB, 1);
    struct piece first = {all.start + MIB, 90 * MIB, 1 + MIB}, last = {all.start + 97 * MIB, 3 * MIB, 1 + 97 * MIB};
    if (munmap(all.start, MIB) || munmap(all.start + 91 * MIB, 6 * MIB)) abort();
    if (mremap(first.start, first.bytes, 400 * MIB, MREMAP_MAYMOVE) != MAP_FAILED) abort();
    check(first);
    if ((first.start = mremap(first.start, first.bytes, 104 * MIB, MREMAP_MAYMOVE)) == MAP_FAILED) return 3;
    first.bytes = 104 * MIB;
    fill(first, 90 * MIB, 1);
    int status = 0;
    pid_t child = fork();
    if (child && (waitpid(child, &status, 0) != child || farside_sync())) abort();
    check(first);
    check(last);
    if (!child) _exit(0);
    munmap(first.start, first.bytes);
    check(make(MAPPING, 100 * MIB, 2));
    check(last);
    return status != 0;
}

int main(int count, char **words) {
    if (!strcmp(words[1], "random")) {
        pthread_t threads[THREADS];
        steps = atoi(words[3]);
        for (size_t i = 0; i < THREADS; i++) pthread_create(&threads[i], NULL, work, (void *)(THREADS * atol(words[2]) + i));
        for (size_t i = 0; i < THREADS; i++) pthread_join(threads[i], NULL);
        return 0;
    }
    struct piece kept[16] = {0};
    if (!strcmp(words[1], "fill")) {
        for (long sum = 0; (sum += atol(words[2])) <= atol(words[3]) * MIB;) if (!malloc(atol(words[2]))) return 3;
        return 0;
    }
    if (!strcmp(words[1], "regrow")) {
        struct piece p = make(MAPPING, 100 * MIB, 1);
        munmap(p.start + 91 * MIB, 9 * MIB);
        if ((p.start = mremap(p.start, 91 * MIB, p.bytes = 104 * MIB, MREMAP_MAYMOVE)) == MAP_FAILED) return 3;
        fill(p, 91 * MIB, 1);
        return check(p), 0;
    }
    if (!strcmp(words[1], "cut")) return grow_a_cut_mapping();
    shrink(words[1], kept);
    if (puts("shrunk") < 0 || fflush(stdout) || getchar() == EOF) return 1;
    struct piece more = make(BLOCK, 80 * MIB, 2);
    if (farside_sync()) abort();
    check(more);
    for (size_t at = MARK_STEP / 2; at < more.bytes; at += MARK_STEP) if (more.start[at]) abort();
    for (int i = 0; i < 16; i++) check(kept[i]);
}
