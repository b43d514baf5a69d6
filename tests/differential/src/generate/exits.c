
/* What `exit.rs` needs. It continues `support.c`. ThreadSanitizer follows few of these ways, so under it no loop is left. */
enum way { EXIT, CANCEL, RAISE, FAULT, SIGNAL, CANCEL_AT_ONCE, SWITCH_AND_RETURN, SWITCH_FOR_GOOD, STAY };
enum { SMALL_STACK_BYTES = 12 << 10, CANARY_BYTES = 64 << 10, CANARY = 0xa5 };

static enum way way;
/* `trap` points to nothing in a run that faults. A thread that stalls sets its flag, and spins while that is set. */
unsigned char *trap, stalled[MAX_THREADS], may_stall;

static struct leaver {
    struct task task;
    sigjmp_buf escape;
    ucontext_t scheduler, fiber;
    u64 seen;
    _Alignas(16) unsigned char stack[CANARY_BYTES + SMALL_STACK_BYTES];
} leavers[MAX_THREADS];
static _Thread_local struct leaver *self;

static void escape_from_handler(int signal) { siglongjmp(self->escape, 1); }

/* Reads the start of the first thread's records. */
void note_unwinding(void **first) {
    if (self->task.thread == 0 && way != CANCEL_AT_ONCE) self->seen = peek(*first, PAGE_BYTES);
}

void leave(void) {
    switch (way) {
    case EXIT: pthread_exit(NULL);
    case CANCEL: pthread_cancel(pthread_self()), pthread_testcancel(), abort();
    case RAISE: raise(SIGUSR1), abort();
    case SWITCH_AND_RETURN:
    case SWITCH_FOR_GOOD: swapcontext(&self->fiber, &self->scheduler);
    default: break;
    }
}

static void run_body(void) { self->task.result = self->task.body(self->task.thread, views, salt()); }

static void run_on_small_stack(void) {
    memset(self->stack, CANARY, CANARY_BYTES);
    getcontext(&self->fiber);
    self->fiber.uc_stack = (stack_t){.ss_sp = self->stack + CANARY_BYTES, .ss_size = SMALL_STACK_BYTES};
    self->fiber.uc_link = &self->scheduler;
    makecontext(&self->fiber, run_body, 0);
    swapcontext(&self->scheduler, &self->fiber);
    note_unwinding(&views[0]);
    self->task.result = self->seen;
    if (way == SWITCH_AND_RETURN) swapcontext(&self->scheduler, &self->fiber);
    for (u64 at = 0; at < CANARY_BYTES; at++)
        if (self->stack[at] != CANARY) self->task.result = 0xbad57ac;
}

static void *work_and_leave(void *leaver) {
    self = leaver;
    if (way == CANCEL_AT_ONCE) pthread_setcanceltype(PTHREAD_CANCEL_ASYNCHRONOUS, NULL);
    if (way == SWITCH_AND_RETURN || way == SWITCH_FOR_GOOD) run_on_small_stack();
    else if (!sigsetjmp(self->escape, 1)) run_body();
    return NULL;
}

void run_and_leave(u64 number, phase body, u64 threads, u64 chosen) {
    way = __has_feature(thread_sanitizer) ? STAY : chosen;
    trap = way == FAULT ? (unsigned char *)16 : &may_stall;
    may_stall = way != STAY;
    int caught = way == FAULT ? SIGSEGV : SIGUSR1;
    signal(caught, escape_from_handler);
    for (u64 thread = 0; thread < threads; thread++) {
        struct leaver *leaver = &leavers[thread];
        leaver->task = (struct task){.body = body, .thread = thread};
        leaver->seen = stalled[thread] = 0;
        if (pthread_create(&leaver->task.handle, NULL, work_and_leave, leaver)) abort();
    }
    for (u64 thread = 0; thread < threads; thread++) {
        struct leaver *leaver = &leavers[thread];
        while ((way == SIGNAL || way == CANCEL_AT_ONCE) && !((volatile unsigned char *)stalled)[thread]) usleep(1000);
        if (way == SIGNAL) pthread_kill(leaver->task.handle, SIGUSR1);
        if (way == CANCEL_AT_ONCE) pthread_cancel(leaver->task.handle);
        pthread_join(leaver->task.handle, NULL);
        printf("phase %lu, thread %lu: %016lx, saw %016lx\n", number, thread, leaver->task.result, leaver->seen);
    }
    signal(caught, SIG_DFL);
}
