
/* What `hazard.rs` and `flag.rs` need. It continues `support.c`. */
enum { ROWS = 4096, HARMFUL_EVERY = 16, REGION_BYTES = 4 << 20 };
enum { REALS, INTEGERS, POINTERS, KINDS };

unsigned char harmless[ROWS];
static u64 *rows[KINDS];

u64 harmful_rows(u64 kind) { return (u64)rows[kind]; }

static u64 bits_of(double real) { u64 bits; return memcpy(&bits, &real, 8), bits; }

static char *must_map(u64 bytes, int flags, int file) {
    char *start = mmap(NULL, bytes, PROT_READ | PROT_WRITE, flags, file, 0);
    return must(start == MAP_FAILED ? NULL : start);
}

/* Each kind's rows end in the middle of a far mapping, at a page that is a guard if `has_guards`. */
void make_hazards(u64 has_guards) {
    char *beyond_file = must_map(PAGE_BYTES, MAP_SHARED, memfd_create("empty", 0));
    char *volatile freed = must(calloc(REGION_BYTES, 1));
    for (u64 kind = 0; kind < KINDS; kind++) {
        char *guard = must_map(REGION_BYTES, MAP_PRIVATE | MAP_ANONYMOUS, -1) + REGION_BYTES / 4;
        if (has_guards && mprotect(guard, PAGE_BYTES, PROT_NONE)) abort();
        rows[kind] = (u64 *)guard - ROWS;
        const u64 harmful[KINDS][5] = {
            [REALS] = {bits_of(0), bits_of(3), bits_of(0x1p-1060), bits_of(0x1p1023), 0x7ff0000000000001},
            [INTEGERS] = {0, -1, INT64_MIN, 0, 1ul << 40},
            [POINTERS] = {(u64)guard, (u64)guard - 4, (u64)beyond_file, (u64)freed + PAGE_BYTES, 1ul << 60},
        };
        for (u64 row = 0; row < ROWS; row++) {
            u64 power = 1 << row * 7 / 3 % 4;
            const u64 usual[KINDS] = {bits_of(power), power, (u64)&rows[INTEGERS][row]};
            harmless[row] = row % HARMFUL_EVERY != 5;
            rows[kind][row] = harmless[row] ? usual[kind] : harmful[kind][row / HARMFUL_EVERY % 5];
        }
    }
    free(freed);
}

static void *raise_flags(void *body) { return (void *)((phase)body)(0, views, salt()); }

/* Waits until the record at `offset` of the first view is marked. The marking thread's own processor time is the limit,
 * as a busy machine does not stretch that. The thread is left running. */
void await_flag(phase body, u64 offset) {
    enum { PATIENCE_SECONDS = 30 };
    pthread_t thread;
    clockid_t clock;
    struct timespec used = {0};
    if (pthread_create(&thread, NULL, raise_flags, body) || pthread_getcpuclockid(thread, &clock)) abort();
    uint32_t *flag = (uint32_t *)((char *)views[0] + offset);
    do usleep(20000), clock_gettime(clock, &used);
    while (!__atomic_load_n(flag, __ATOMIC_RELAXED) && used.tv_sec < PATIENCE_SECONDS);
    printf("the last relaxed store is %s\n", __atomic_load_n(flag, __ATOMIC_RELAXED) ? "visible" : "invisible");
    fflush(stdout);
}
