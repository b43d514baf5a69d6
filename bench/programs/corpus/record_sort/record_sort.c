// Sorts a file of fixed-size call records by caller: load, radix-sort an index, and write a new file in its order.

#include "../../corpus/keys/keys.h"

enum { BATCH = 8192, DIGIT_BITS = 11, DIGITS = 1 << DIGIT_BITS, CALLS_PER_CALLER = 8 };

typedef struct {
    uint64_t caller, callee, start;
    uint32_t seconds, tower;
    char route[96];
} Call;

typedef struct {
    uint64_t key;
    size_t row;
} Entry;

static const size_t BYTES_PER_CALL = sizeof(Call) + 2 * sizeof(Entry);

static void check(int ok, const char *what) {
    if (ok) return;
    perror(what);
    exit(1);
}

static FILE *write_input(size_t count, uint64_t seed) {
    FILE *file = tmpfile();
    check(file != NULL, "tmpfile");
    Call *batch = allocate(BATCH, sizeof *batch);
    for (size_t first = 0; first < count; first += BATCH) {
        size_t size = count - first < BATCH ? count - first : BATCH;
#pragma omp parallel for
        for (size_t i = 0; i < size; i++) {
            uint64_t bits = random_at(seed, 2, first + i);
            batch[i].caller = skewed(random_at(seed, 0, first + i), count / CALLS_PER_CALLER);
            batch[i].callee = below(random_at(seed, 1, first + i), count / CALLS_PER_CALLER);
            batch[i].start = first + i;
            batch[i].seconds = bits % 3600;
            batch[i].tower = (bits >> 32) % 5000;
            memset(batch[i].route, 'a' + bits % 26, sizeof batch[i].route);
        }
        check(fwrite(batch, sizeof *batch, size, file) == size, "write");
    }
    free(batch);
    check(fseek(file, 0, SEEK_SET) == 0, "seek");
    return file;
}

// One stable pass of a least-significant-digit radix sort.
static void radix_pass(const Entry *in, Entry *out, size_t count, int shift) {
    int parts = omp_get_max_threads();
    size_t(*cursors)[DIGITS] = allocate(parts, sizeof *cursors);
#pragma omp parallel for
    for (int p = 0; p < parts; p++)
        for (size_t i = count * p / parts; i < count * (p + 1) / parts; i++)
            cursors[p][(in[i].key >> shift) % DIGITS]++;
    size_t total = 0;
    for (int d = 0; d < DIGITS; d++) {
        for (int p = 0; p < parts; p++) {
            size_t size = cursors[p][d];
            cursors[p][d] = total;
            total += size;
        }
    }
#pragma omp parallel for
    for (int p = 0; p < parts; p++)
        for (size_t i = count * p / parts; i < count * (p + 1) / parts; i++)
            out[cursors[p][(in[i].key >> shift) % DIGITS]++] = in[i];
    free(cursors);
}

static Entry *sorted_index(const Call *calls, size_t count) {
    Entry *index = allocate(count, sizeof *index), *scratch = allocate(count, sizeof *scratch);
    uint64_t used_bits = 0;
#pragma omp parallel for reduction(| : used_bits)
    for (size_t i = 0; i < count; i++) {
        index[i] = (Entry){calls[i].caller, i};
        used_bits |= calls[i].caller;
    }
    for (int shift = 0; shift < 64 && used_bits >> shift; shift += DIGIT_BITS) {
        radix_pass(index, scratch, count, shift);
        Entry *sorted = scratch;
        scratch = index;
        index = sorted;
    }
    free(scratch);
    return index;
}

static FILE *write_sorted(const Call *calls, const Entry *index, size_t count) {
    FILE *file = tmpfile();
    check(file != NULL, "tmpfile");
    Call *batch = allocate(BATCH, sizeof *batch);
    for (size_t first = 0; first < count; first += BATCH) {
        size_t size = count - first < BATCH ? count - first : BATCH;
#pragma omp parallel for
        for (size_t i = 0; i < size; i++) memcpy(&batch[i], &calls[index[first + i].row], sizeof(Call));
        check(fwrite(batch, sizeof *batch, size, file) == size, "write");
    }
    free(batch);
    check(fseek(file, 0, SEEK_SET) == 0, "seek");
    return file;
}

static void summarise(FILE *file) {
    Call *batch = allocate(BATCH, sizeof *batch);
    uint64_t digest = 0, previous = UINT64_MAX;
    size_t calls = 0, callers = 0;
    for (size_t size; (size = fread(batch, sizeof *batch, BATCH, file)) > 0;) {
        for (size_t i = 0; i < size; i++) {
            callers += batch[i].caller != previous;
            previous = batch[i].caller;
            digest += digest_pair(calls++, batch[i].start ^ batch[i].seconds ^ (uint64_t)batch[i].route[95] << 56);
        }
    }
    check(!ferror(file), "read");
    free(batch);
    printf("calls %zu\ncallers %zu\ndigest %016" PRIx64 "\n", calls, callers, digest);
}

int main(int argc, char **argv) {
    Options options = init_job("record_sort", argc, argv);
    size_t count = options.bytes / BYTES_PER_CALL;
    double clock = omp_get_wtime();

    FILE *input = write_input(count, options.seed);
    report_phase("generate", lap(&clock));

    Call *calls = allocate(count, sizeof *calls);
    check(fread(calls, sizeof *calls, count, input) == count, "read");
    fclose(input);
    report_phase("load", lap(&clock));

    Entry *index = sorted_index(calls, count);
    report_phase("sort", lap(&clock));

    FILE *output = write_sorted(calls, index, count);
    free(index);
    free(calls);
    report_phase("store", lap(&clock));

    summarise(output);
    fclose(output);
    report_phase("summarise", lap(&clock));
    return 0;
}
