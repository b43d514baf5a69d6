// System calls after which the kernel refers to pages of far memory, and other ways in which it reaches them.
#include "torture.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <limits.h>
#include <linux/aio_abi.h>
#include <linux/filter.h>
#include <linux/fuse.h>
#include <linux/if_xdp.h>
#include <linux/io_uring.h>
#include <linux/seccomp.h>
#include <linux/tcp.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>

#define BYTES (64 * KIB)

static uint8_t received[LINE];

static uint8_t *map(size_t bytes) {
    uint8_t *memory = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    CHECK(memory != MAP_FAILED);
    return memory;
}

// Mapped whole, as one huge page.
static uint8_t *fresh(uint64_t seed) {
    uint8_t *data = map(2 * LINE);
    fill(data, 2 * LINE, seed);
    return data;
}

// It comes back page by page.
static uint8_t *evicted(uint64_t seed) {
    uint8_t *data = fresh(seed);
    evict_all();
    return data;
}

// Other bytes go through every frame.
static void overwrite_all_frames(void) {
    for (int round = 0; round < 2; round++) evict_all();
}

// A machine may lack a call, or forbid it. Then both builds say so, and there is nothing to compare.
static void require(int is_available) {
    if (!is_available) puts("unavailable"), exit(0);
}

// A connection whose reader has so little room that what is sent stays queued at the sender.
static void connect_slow_reader(int *sender, int *receiver) {
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    socklen_t length = sizeof address;
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    CHECK(!setsockopt(listener, SOL_SOCKET, SO_RCVBUF, &(int){16384}, sizeof(int)));
    CHECK(!bind(listener, (void *)&address, length) && !listen(listener, 1) && !getsockname(listener, (void *)&address, &length));
    CHECK(!connect(*sender = socket(AF_INET, SOCK_STREAM, 0), (void *)&address, length) && (*receiver = accept(listener, NULL, NULL)) >= 0);
}

static void check_late_reader(int receiver, ssize_t sent, uint64_t seed) {
    overwrite_all_frames();
    CHECK(sent > 0 && recv(receiver, received, sent, MSG_WAITALL) == sent && is_filled(received, sent & -8, seed));
}

CASE(zero_copy_send) {
    int sender, receiver;
    connect_slow_reader(&sender, &receiver);
    CHECK(!setsockopt(sender, SOL_SOCKET, SO_ZEROCOPY, &(int){1}, sizeof(int)));
    evict_all();
    check_late_reader(receiver, send(sender, fresh(1), LINE, MSG_ZEROCOPY | MSG_DONTWAIT), 1);
    struct msghdr message = {.msg_iov = &(struct iovec){evicted(2), LINE}, .msg_iovlen = 1};
    check_late_reader(receiver, sendmsg(sender, &message, MSG_ZEROCOPY | MSG_DONTWAIT), 2);
}

CASE(zero_copy_receive) {
    int sender, receiver;
    connect_slow_reader(&sender, &receiver);
    fill(received, 1000, 1);
    CHECK(write(sender, received, 1000) == 1000 && recv(receiver, received, 1000, MSG_PEEK | MSG_WAITALL) == 1000);
    // Pages are mapped only into a mapping of the socket, which is never far. The rest is copied.
    void *window = mmap(NULL, MIB, PROT_READ, MAP_SHARED, receiver, 0), *rest = evicted(2);
    struct tcp_zerocopy_receive request = {(uintptr_t)window, MIB, .copybuf_address = (uintptr_t)rest, .copybuf_len = PAGE};
    CHECK(window != MAP_FAILED && !getsockopt(receiver, IPPROTO_TCP, TCP_ZEROCOPY_RECEIVE, &request, &(socklen_t){sizeof request}));
    evict_all();
    CHECK(request.copybuf_len == 1000 && is_filled(rest, 1000, 1));
}

static int ends[2];

static void check_pipe(uint64_t seed) {
    overwrite_all_frames();
    CHECK(read(ends[0], received, BYTES) == BYTES && is_filled(received, BYTES, seed));
}

CASE(vmsplice_into_a_pipe) {
    evict_all();
    CHECK(!pipe(ends) && bare_syscall(SYS_vmsplice, ends[1], (long)&(struct iovec){fresh(1), BYTES}, 1, 0) == BYTES);
    check_pipe(1);
    CHECK(vmsplice(ends[1], &(struct iovec){evicted(2), BYTES}, 1, 0) == BYTES);
    check_pipe(2);
}

// The pages are given away and unmapped, and their addresses are used again.
static void give_away(size_t mapped_bytes) {
    uint8_t *gift = map(mapped_bytes);
    fill(gift, mapped_bytes, 1);
    CHECK(vmsplice(ends[1], &(struct iovec){gift, BYTES}, 1, SPLICE_F_GIFT) == BYTES && !munmap(gift, mapped_bytes));
    for (int round = 0; round < 4; round++) fill(map(mapped_bytes), mapped_bytes, 2);
    check_pipe(1);
}

CASE(vmsplice_of_a_gift) {
    CHECK(!pipe(ends));
    give_away(256 * KIB);
    give_away(256 * KIB);
    give_away(2 * LINE);
    uint8_t *data = fresh(1);
    CHECK(vmsplice(ends[1], &(struct iovec){data, BYTES}, 1, SPLICE_F_GIFT) == BYTES && !madvise(data, BYTES, MADV_DONTNEED));
    CHECK(is_zero(data, BYTES));
    fill(data, BYTES, 2);
    check_pipe(1);
}

CASE(vmsplice_out_of_a_pipe) {
    uint8_t *data = evicted(1);
    fill(received, BYTES, 2);
    CHECK(!pipe(ends) && write(ends[1], received, BYTES) == BYTES && vmsplice(ends[0], &(struct iovec){data, BYTES}, 1, 0) == BYTES);
    evict_all();
    CHECK(is_filled(data, BYTES, 2));
}

static int direct_file(void) {
    int file = open(".", O_TMPFILE | O_RDWR | O_DIRECT, 0600);
    require(file >= 0);
    return file;
}

static void copy_directly(size_t thread) {
    int file = direct_file();
    uint8_t *out = fresh(thread), *in = fresh(99);
    for (int round = 0; round < 4; round++) {
        fill(out, 2 * LINE, thread + round);
        CHECK(pwrite(file, out, 2 * LINE, 0) == 2 * LINE && pread(file, in, 2 * LINE, 0) == 2 * LINE);
        CHECK(is_filled(in, 2 * LINE, thread + round));
    }
}

CASE(direct_io) {
    close(direct_file());
    under_pressure(copy_directly);
}

// The kernel pins each of these pages before it asks for the next, and there are more of their lines than fit locally.
CASE(direct_io_into_scattered_pages) {
    enum { PAGES = 96 };
    int file = direct_file();
    uint8_t *rows = aligned_alloc(PAGE, PAGES * PAGE), *pool = aligned_alloc(PAGE, PAGES * LINE);
    struct iovec frames[PAGES];
    for (int i = 0; i < PAGES; i++) frames[i] = (struct iovec){pool + i * LINE + i * PAGE, PAGE};
    // The first read finds the pool new, and the second finds it on the lenders.
    for (int round = 0; round < 2; round++) {
        for (int i = 0; i < PAGES; i++) fill(rows + i * PAGE, PAGE, round + i);
        CHECK(pwrite(file, rows, PAGES * PAGE, 0) == PAGES * PAGE && preadv(file, frames, PAGES, 0) == PAGES * PAGE);
        evict_all();
        for (int i = 0; i < PAGES; i++) CHECK(is_filled(frames[i].iov_base, PAGE, round + i) && is_zero(frames[i].iov_base + PAGE, PAGE));
    }
}

// /proc stands for any file system that is not known to pin pages. The kernel refuses this one too.
// This kernel may have no file system that writes through a counted reference, so a pipe holds one instead. The pipe sees a
// later store only if its pages have stayed, as they must for direct I/O.
static void check_that_referenced_pages_stay(void) {
    int ends[2];
    uint8_t *places[] = {evicted(1), fresh(1), mmap(NULL, 4 * LINE, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)};
    for (int i = 0; i < 3; i++) {
        fill(places[i], BYTES, 1);
        CHECK(!pipe(ends) && vmsplice(ends[1], &(struct iovec){places[i], BYTES}, 1, 0) == BYTES);
        overwrite_all_frames();
        fill(places[i], BYTES, 2);
        CHECK(read(ends[0], received, BYTES) == BYTES && is_filled(received, BYTES, 2));
        overwrite_all_frames();
        CHECK(is_filled(places[i], BYTES, 2));
    }
}

static void forbid_mbind(void) {
    struct sock_filter code[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_mbind, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    CHECK(!prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0));
    CHECK(!syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC, &(struct sock_fprog){4, code}));
}

CASE(direct_io_elsewhere) {
    CHECK(open("/proc/self/stat", O_RDONLY | O_DIRECT) < 0 && errno == EINVAL);
    check_that_referenced_pages_stay();
}

// Each thread leaves a few pages in many lines, so frames with holes are tested as well as whole ones.
static void write_sparsely(size_t thread) {
    enum { LINES = 24, STRIDE = LINE / 3 };
    uint8_t *table = memset(malloc(LINES * LINE), 7, LINES * LINE);
    for (int round = 0; round < 4; round++)
        for (size_t at = round * PAGE; at < LINES * LINE; at += STRIDE) table[at] += thread + 1;
    for (size_t at = 0; at < LINES * LINE; at++) CHECK(table[at] == (at % STRIDE % PAGE || at % STRIDE >= 4 * PAGE ? 7 : 8 + thread));
    free(table);
}

CASE(direct_io_elsewhere_with_only_huge_pages) {
    forbid_mbind();
    require(!access("/sys/kernel/mm/transparent_hugepage", F_OK) && !prctl(PR_GET_THP_DISABLE, 0, 0, 0, 0));
    CHECK(open("/proc/self/stat", O_RDONLY | O_DIRECT) < 0 && errno == EINVAL);
    check_that_referenced_pages_stay();
    under_pressure(write_sparsely);
}

static atomic_int has_switched_enough;

static void *keep_switching(void *_) {
    for (long round = 0; !has_switched_enough; round++) {
        long is_off = round % 8 > 0;
        CHECK(!prctl(PR_SET_THP_DISABLE, is_off, 0, 0, 0) && !usleep(200) && prctl(PR_GET_THP_DISABLE, 0, 0, 0, 0) == is_off);
    }
    return NULL;
}

CASE(direct_io_elsewhere_with_huge_pages_switched_off) {
    forbid_mbind();
    require(!access("/sys/kernel/mm/transparent_hugepage", F_OK));
    CHECK(!prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0));
    CHECK(open("/proc/self/stat", O_RDONLY | O_DIRECT) < 0 && errno == EINVAL);
    check_that_referenced_pages_stay();
    pthread_t switcher;
    CHECK(!pthread_create(&switcher, NULL, keep_switching, NULL));
    check_that_referenced_pages_stay();
    has_switched_enough = 1;
    CHECK(!pthread_join(switcher, NULL));
}

// A kernel without huge pages answers so.
static void forbid_both_tests(void) {
    enum { COLLAPSE = 25 };
    struct sock_filter code[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_madvise, 0, 3),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, args[2])),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, COLLAPSE, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EINVAL),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    forbid_mbind();
    CHECK(!syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC, &(struct sock_fprog){6, code}));
    CHECK(!prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0));
}

CASE(direct_io_elsewhere_without_mbind) {
    forbid_both_tests();
    CHECK(open("/proc/self/stat", O_RDONLY | O_DIRECT) < 0 && errno == EINVAL);
    CHECK(fcntl(open("/proc/self/stat", O_RDONLY), F_SETFL, O_DIRECT) < 0 && errno == EINVAL);
    CHECK(syscall(SYS_openat2, AT_FDCWD, "/proc/self/stat", (uint64_t[3]){O_DIRECT}, 24) < 0 && errno == EINVAL);
    CHECK(bare_syscall(SYS_openat2, AT_FDCWD, (long)"/proc/self/stat", (long)(uint64_t[3]){O_RDONLY}, 24) >= 0);
}

// Serves one file, chooses direct I/O for it, and answers a read only when it has tried to evict the reader's buffer.
static void *serve_fuse(void *device) {
    static uint64_t request[MIB / 8];
    const struct fuse_in_header *in = (void *)request;
    while (read((long)device, request, sizeof request) > 0) {
        struct fuse_init_out init = {FUSE_KERNEL_VERSION, FUSE_KERNEL_MINOR_VERSION, .max_write = BYTES};
        struct fuse_attr_out attributes = {.attr = {.ino = 1, .size = BYTES, .mode = S_IFREG | 0600}};
        struct fuse_open_out opened = {.open_flags = FOPEN_DIRECT_IO};
        struct iovec body = {0};
        if (in->opcode == FUSE_INIT) body = (struct iovec){&init, sizeof init};
        if (in->opcode == FUSE_GETATTR) body = (struct iovec){&attributes, sizeof attributes};
        if (in->opcode == FUSE_OPEN) body = (struct iovec){&opened, sizeof opened};
        if (in->opcode == FUSE_READ) overwrite_all_frames(), fill(received, BYTES, 2), body = (struct iovec){received, BYTES};
        struct fuse_out_header out = {sizeof out + body.iov_len, body.iov_len ? 0 : -ENOSYS, in->unique};
        writev((long)device, (struct iovec[]){{&out, sizeof out}, body}, 2);
    }
    return NULL;
}

CASE(fuse_direct_io) {
    char path[PATH_MAX], options[80];
    long device = open("/dev/fuse", O_RDWR);
    sprintf(path, "%s/file", getenv("FOLDER"));
    sprintf(options, "fd=%ld,rootmode=100600,user_id=0,group_id=0", device);
    require(device >= 0 && !close(creat(path, 0600)) && !mount("test", path, "fuse", 0, options));
    CHECK(!pthread_create(&(pthread_t){0}, NULL, serve_fuse, (void *)device));
    int file = open(path, O_RDONLY);
    for (int is_whole = 0; is_whole < 2; is_whole++) {
        uint8_t *buffer = is_whole ? fresh(1) : evicted(1);
        CHECK(pread(file, buffer, BYTES, 0) == BYTES && is_filled(buffer, BYTES, 2));
    }
    CHECK(!close(file));
}

CASE(linux_aio) {
    aio_context_t context = 0;
    require(!syscall(SYS_io_setup, 1, &context));
    uint8_t *out = fresh(1), *in = evicted(2);
    struct iocb request = {.aio_fildes = direct_file(), .aio_nbytes = 2 * LINE};
    struct io_event event;
    for (int is_read = 0; is_read < 2; is_read++) {
        request.aio_lio_opcode = is_read ? IOCB_CMD_PREAD : IOCB_CMD_PWRITE;
        request.aio_buf = (uintptr_t)(is_read ? in : out);
        CHECK(syscall(SYS_io_submit, context, 1, &(struct iocb *){&request}) == 1);
        evict_all();
        CHECK(syscall(SYS_io_getevents, context, 1, 1, &event, NULL) == 1 && event.res == 2 * LINE);
    }
    CHECK(is_filled(in, 2 * LINE, 1));
}

static int ring;
static struct io_uring_params layout;
static char *queues;
static struct io_uring_sqe *entries;

static void open_ring(void) {
    require((ring = syscall(SYS_io_uring_setup, 1, &layout)) >= 0);
    queues = mmap(NULL, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQ_RING);
    entries = mmap(NULL, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQES);
}

static void submit(struct io_uring_sqe entry) {
    *entries = entry;
    atomic_fetch_add((atomic_uint *)(queues + layout.sq_off.tail), 1);
    CHECK(syscall(SYS_io_uring_enter, ring, 1, 0, 0, NULL, 0) == 1);
}

static int next_result(void) {
    atomic_uint *head = (atomic_uint *)(queues + layout.cq_off.head);
    CHECK(syscall(SYS_io_uring_enter, ring, 0, 1, IORING_ENTER_GETEVENTS, NULL, 0) == 0);
    int result = ((struct io_uring_cqe *)(queues + layout.cq_off.cqes))[*head % layout.cq_entries].res;
    ++*head;
    return result;
}

// The read waits until the buffer has been evicted, and its result is evicted too.
static void read_late(struct io_uring_sqe entry, const uint8_t *buffer, uint64_t seed) {
    entry.fd = ends[0], entry.len = BYTES, entry.off = -1;
    submit(entry);
    evict_all();
    fill(received, BYTES, seed);
    CHECK(write(ends[1], received, BYTES) == BYTES && next_result() == BYTES && !farside_sync());
    evict_all();
    CHECK(is_filled(buffer, BYTES, seed));
}

CASE(io_uring_reads) {
    open_ring();
    uint8_t *buffer = fresh(1);
    CHECK(!pipe(ends));
    read_late((struct io_uring_sqe){IORING_OP_READ, .addr = (uintptr_t)buffer}, buffer, 2);
    read_late((struct io_uring_sqe){IORING_OP_READ, IOSQE_ASYNC, .addr = (uintptr_t)buffer}, buffer, 3);
}

// Descriptor 9 is a socket in which another descriptor waits. $ROUTE says how the job gets it, or one like it.
CASE(descriptor_by_a_route) {
    const char *route = getenv("ROUTE");
    _Alignas(struct cmsghdr) char control[CMSG_SPACE(sizeof(int))];
    struct mmsghdr message = {{.msg_iov = &(struct iovec){received, 1}, 1, control, sizeof control}};
    if (getenv("WITHOUT_MBIND")) forbid_both_tests();
    if (!strcmp(route, "closed")) CHECK(!close(9));
    if (!strcmp(route, "recvmsg")) CHECK(recvmsg(9, &message.msg_hdr, 0) == 1);
    if (!strcmp(route, "syscall")) CHECK(syscall(SYS_recvmsg, 9, &message, 0) == 1);
    if (!strcmp(route, "instruction")) CHECK(bare_syscall(SYS_recvmsg, 9, (long)&message, 0, 0) == 1);
    if (!strcmp(route, "library")) {
        // The same instruction, from where the kernel maps libraries.
        static const uint8_t CODE[] = {0xb8, SYS_recvmsg, 0, 0, 0, 0x0f, 0x05, 0xc3};
        void *code = mmap(NULL, PAGE, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
        CHECK(((long (*)(long, void *, long))memcpy(code, CODE, sizeof CODE))(9, &message, 0) == 1);
    }
    if (!strcmp(route, "another_process")) {
        char path[PATH_MAX];
        sprintf(path, "%s/p", getenv("FOLDER"));
        CHECK(dup2(open(path, O_RDWR), 9) == 9 && !system("python3 -c 'import fcntl, os; fcntl.fcntl(9, fcntl.F_SETFL, os.O_DIRECT)'"));
    }
    if (!strcmp(route, "recvmmsg")) CHECK(bare_syscall(SYS_recvmmsg, 9, (long)&message, 1, 0) == 1);
    if (!strcmp(route, "pidfd_getfd")) {
        pid_t child = fork();
        if (!child) recvmsg(9, &message.msg_hdr, 0), dup2(*(int *)CMSG_DATA((struct cmsghdr *)control), 9), raise(SIGSTOP), _exit(0);
        CHECK(waitpid(child, NULL, WUNTRACED) == child);
        long taken = syscall(SYS_pidfd_getfd, syscall(SYS_pidfd_open, child, 0), 9, 0);
        CHECK(!kill(child, SIGKILL) && wait(NULL) == child);
        require(taken >= 0);
    }
    if (!strcmp(route, "io_uring")) {
        open_ring();
        submit((struct io_uring_sqe){IORING_OP_RECVMSG, .fd = 9, .addr = (uintptr_t)&message});
        CHECK(next_result() == 1);
    }
    if (getenv("EXPECT_TESTS")) check_that_referenced_pages_stay();
    else evicted(1);
}

CASE(io_uring_registered_buffers) {
    open_ring();
    uint8_t *split = evicted(1), *whole = fresh(1);
    CHECK(!pipe(ends) && !syscall(SYS_io_uring_register, ring, IORING_REGISTER_BUFFERS, (struct iovec[]){{whole, BYTES}, {split, BYTES}}, 2));
    read_late((struct io_uring_sqe){IORING_OP_READ_FIXED, .addr = (uintptr_t)whole, .buf_index = 0}, whole, 2);
    read_late((struct io_uring_sqe){IORING_OP_READ_FIXED, .addr = (uintptr_t)split, .buf_index = 1}, split, 3);
    // A child keeps the bytes of the fork's moment, though the kernel goes on writing to the parent's page.
    int go[2], status;
    CHECK(!pipe(go));
    if (!fork()) _exit(read(go[0], &(char){0}, 1) != 1 || !is_filled(whole, BYTES, 2));
    read_late((struct io_uring_sqe){IORING_OP_READ_FIXED, .addr = (uintptr_t)whole, .buf_index = 0}, whole, 4);
    CHECK(write(go[1], "", 1) == 1 && wait(&status) > 0 && !status);
}

CASE(io_uring_buffer_ring) {
    open_ring();
    struct io_uring_buf_ring *offers = (void *)map(LINE);
    struct io_uring_buf_reg registration = {.ring_addr = (uintptr_t)offers, .ring_entries = 1};
    CHECK(!pipe(ends) && !syscall(SYS_io_uring_register, ring, IORING_REGISTER_PBUF_RING, &registration, 1));
    uint8_t *buffer = evicted(1);
    offers->bufs[0].addr = (uintptr_t)buffer, offers->bufs[0].len = BYTES;
    atomic_store((_Atomic uint16_t *)&offers->tail, 1);
    read_late((struct io_uring_sqe){IORING_OP_READ, IOSQE_BUFFER_SELECT}, buffer, 2);
}

CASE(io_uring_zero_copy_send) {
    int sender, receiver;
    connect_slow_reader(&sender, &receiver);
    open_ring();
    evict_all();
    submit((struct io_uring_sqe){IORING_OP_SEND_ZC, .fd = sender, .addr = (uintptr_t)fresh(1), .len = LINE, .msg_flags = MSG_DONTWAIT});
    check_late_reader(receiver, next_result(), 1);
}

// It works on local memory. A job must end, and say why.
static atomic_int has_forked_enough;

static void *keep_syncing(void *_) {
    while (!has_forked_enough) CHECK(!farside_sync() && !usleep(100));
    return NULL;
}

// Each sync moves the pages before the pinned one out, and then puts them back. A fork in between inherits none of them.
CASE(forks_while_a_pinned_line_fails_to_move) {
    CHECK(!prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0));
    open_ring();
    uint8_t *line = memset(aligned_alloc(LINE, LINE), 0, LINE);
    require(!syscall(SYS_io_uring_register, ring, IORING_REGISTER_BUFFERS, &(struct iovec){line + LINE - PAGE, PAGE}, 1));
    pthread_t syncer;
    CHECK(!farside_sync() && !pthread_create(&syncer, NULL, keep_syncing, NULL));
    for (int round = 1, status; round < 200; round++) {
        *(volatile uint8_t *)line = round;
        usleep(round * 5);
        if (!fork()) _exit(*(volatile uint8_t *)line != round);
        CHECK(wait(&status) > 0 && status == 0);
    }
    has_forked_enough = 1;
    CHECK(!pthread_join(syncer, NULL));
}

// No packet is received here, so this shows only that the pinned pages stay, and that the job goes on beside them.
CASE(xdp_memory) {
    int socket_ = socket(AF_XDP, SOCK_RAW, 0);
    uint8_t *frames = evicted(1);
    unsigned char is_resident[BYTES / PAGE];
    static struct xdp_umem_reg registration = {.len = BYTES, .chunk_size = PAGE}; // Its padding must be zeros.
    registration.addr = (uintptr_t)frames;
    require(socket_ >= 0);
    // This call does not wait for faults, so it works only on pages that were written a moment ago.
    while (setsockopt(socket_, SOL_XDP, XDP_UMEM_REG, &registration, sizeof registration)) {
        require(errno == EFAULT || errno == ENOMEM);
        fill(frames, BYTES, 1);
    }
    overwrite_all_frames();
    CHECK(!mincore(frames, BYTES, is_resident) && !memchr(is_resident, 0, sizeof is_resident));
    CHECK(!farside_sync() && is_filled(frames, 2 * LINE, 1));
}

// There is no device here, so this shows only that far memory still works after the request.
CASE(device_mappings) {
    const unsigned long vfio_iommu_map_dma = 0x3b71;
    uint8_t *data = evicted(1);
    CHECK(ioctl(open("/dev/null", O_RDWR), vfio_iommu_map_dma, NULL) < 0);
    for (int round = 0; round < 2; round++) CHECK(is_filled(data, BYTES, 1)), evict_all();
}

CASE(process_vm_calls) {
    uint8_t *from = fresh(1), *to = evicted(2);
    CHECK(process_vm_readv(getpid(), &(struct iovec){received, LINE}, 1, &(struct iovec){from, LINE}, 1, 0) == LINE);
    CHECK(process_vm_writev(getpid(), &(struct iovec){received, LINE}, 1, &(struct iovec){to, LINE}, 1, 0) == LINE);
    evict_all();
    CHECK(is_filled(to, LINE, 1));
}

// These two do not wait for faults. They give the right bytes, or fail.
CASE(proc_self_mem) {
    uint8_t *data = evicted(1);
    int memory = open("/proc/self/mem", O_RDWR);
    ssize_t moved = pread(memory, received, PAGE, (off_t)data);
    CHECK(moved == PAGE ? is_filled(received, PAGE, 1) : moved < 0 && errno == EIO);
    CHECK(is_filled(data, PAGE, 1));
    fill(received, PAGE, 2);
    moved = pwrite(memory, received, PAGE, (off_t)data);
    CHECK(moved == PAGE || (moved < 0 && errno == EIO));
    evict_all();
    CHECK(is_filled(data, PAGE, moved == PAGE ? 2 : 1));
}

CASE(ptrace_peeks) {
    uint8_t *data = evicted(1);
    pid_t job = getpid();
    int status;
    prctl(PR_SET_PTRACER, PR_SET_PTRACER_ANY);
    if (!fork()) {
        if (ptrace(PTRACE_SEIZE, job, 0, 0)) _exit(0);
        CHECK(!ptrace(PTRACE_INTERRUPT, job, 0, 0) && waitpid(job, NULL, 0) == job);
        errno = 0;
        long word = ptrace(PTRACE_PEEKDATA, job, data, 0);
        _exit(!(errno ? errno == EIO : is_filled(&word, sizeof word, 1)));
    }
    CHECK(wait(&status) > 0 && !status);
}
