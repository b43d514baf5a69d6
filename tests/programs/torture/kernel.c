// libc and the kernel reading and writing far buffers.
#include "torture.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/uio.h>

#define BYTES (10 * MIB + 123)

static void through_a_file(size_t thread) {
    uint8_t *out = allocate(BYTES), *in = allocate(BYTES + 1);
    fill(out, BYTES, thread);
    FILE *file = tmpfile();
    CHECK(file && write(fileno(file), out, BYTES) == BYTES);
    struct iovec *parts = allocate(2 * sizeof *parts);
    parts[0] = (struct iovec){in + 1, LINE + 5};
    parts[1] = (struct iovec){in + LINE + 6, BYTES - LINE - 5};
    CHECK(preadv(fileno(file), parts, 2, 0) == BYTES && is_filled(in + 1, BYTES, thread));

    // Into lines that are local, clean, and so write-protected; then through stdio, whose buffer is far too.
    CHECK(pread(fileno(file), in, BYTES, 0) == BYTES && !memcmp(in, out, BYTES));
    CHECK(!fseek(file, 0, SEEK_SET));
    for (size_t at = 0; at < BYTES;) at += fread(in + 1 + at, 1, BYTES - at < 1000 ? BYTES - at : 1000, file);
    CHECK(is_filled(in + 1, BYTES, thread) && !fclose(file));
}

CASE(files) {
    exhaust_pool();
    under_pressure(through_a_file);
}

static int channels[32][2];

static void send_or_receive(size_t thread) {
    uint8_t *buffer = allocate(BYTES);
    int sends = thread % 2, descriptor = channels[thread / 2][sends];
    if (sends) fill(buffer, BYTES, thread / 2);
    for (size_t at = 0; at < BYTES;) {
        ssize_t moved = sends ? write(descriptor, buffer + at, BYTES - at) : read(descriptor, buffer + at, BYTES - at);
        CHECK(moved > 0);
        at += moved;
    }
    CHECK(is_filled(buffer, BYTES, thread / 2));
}

CASE(pipes_and_sockets) {
    for (size_t i = 0; i < thread_count / 2; i++)
        CHECK(!(i % 2 ? pipe(channels[i]) : socketpair(AF_UNIX, SOCK_STREAM, 0, channels[i])));
    under_pressure(send_or_receive);
}

#define WORDS 20000

static int compare_words(const void *a, const void *b) { return strcmp(*(char *const *)a, *(char *const *)b); }

static void sort_strings(size_t thread) {
    char **words = allocate(WORDS * sizeof *words), *text;
    for (size_t i = 0; i < WORDS; i++) CHECK(asprintf(&words[i], "%08zu-%zu", i * 7919 % WORDS, thread) > 0);
    qsort(words, WORDS, sizeof *words, compare_words);
    size_t text_bytes;
    FILE *stream = open_memstream(&text, &text_bytes);
    for (size_t i = 0; i < WORDS; i++) CHECK(fprintf(stream, "%-500s", words[i]) == 500);
    CHECK(!fclose(stream) && strlen(text) == WORDS * 500);
    for (size_t i = 0; i < WORDS; i++) CHECK(strtoul(text + i * 500, NULL, 10) == i);
}

CASE(libc_strings) {
    exhaust_pool();
    under_pressure(sort_strings);
}

// What a careful daemon does at its start.
CASE(closing_every_descriptor) {
    uint8_t *data = allocate(BYTES);
    fill(data, BYTES, 1);
    evict_all();
    for (int descriptor = 3; descriptor < sysconf(_SC_OPEN_MAX); descriptor++) close(descriptor);
    closefrom(3);
    CHECK(!close_range(3, ~0u, 0));
    CHECK(open("/dev/null", O_RDWR) == 3);
    for (int descriptor = 4; descriptor < 256; descriptor++) CHECK(dup2(3, descriptor) == descriptor);
    CHECK(is_filled(data, BYTES, 1));
}
