// A table whose columns are known only at run time: expressions are evaluated a column at a time, then a rolling window
// runs over each station's rows, and the rows are transposed into a matrix.

#include "../../corpus/keys/keys.h"

enum { COLUMNS = 24, STATIONS = 2000, WINDOW = 16, FEATURES = 6 };

typedef struct {
    char name[16];
    int32_t *values;
} Column;

typedef int32_t (*Function)(int32_t, int32_t);

static int32_t difference(int32_t a, int32_t b) { return a - b; }
static int32_t larger(int32_t a, int32_t b) { return a > b ? a : b; }
static const Function FUNCTIONS[] = {difference, larger};

int main(int argc, char **argv) {
    Options options = init_job("rolling", argc, argv);
    size_t rows = options.bytes / (4 * (COLUMNS + FEATURES + 3));
    double clock = omp_get_wtime();

    Column *columns = allocate(COLUMNS, sizeof *columns);
    for (int c = 0; c < COLUMNS; c++) {
        snprintf(columns[c].name, sizeof columns[c].name, "c%d", c);
        columns[c].values = allocate(rows, sizeof(int32_t));
    }
#pragma omp parallel for
    for (size_t row = 0; row < rows; row++) {
        for (int c = 0; c < COLUMNS; c++) columns[c].values[row] = (int32_t)(random_at(options.seed, c, row) % (c ? 1000 : STATIONS));
    }
    report_phase("generate", lap(&clock));

    for (int c = 1; c <= FEATURES; c++) {
        Function apply = FUNCTIONS[(options.seed + c) % 2];
#pragma omp parallel for
        for (size_t row = 0; row < rows; row++) columns[c].values[row] = apply(columns[c].values[row], columns[c + FEATURES].values[row]);
    }
    int32_t *total = allocate(rows, sizeof *total);
#pragma omp parallel for
    for (size_t row = 0; row < rows; row++) {
        for (int c = 1; c < COLUMNS; c++) total[row] += columns[c].values[row];
    }
    report_phase("derive", lap(&clock));

    size_t *starts = allocate(STATIONS + 1, sizeof *starts), *next = allocate(STATIONS, sizeof *next);
    uint32_t *order = allocate(rows, sizeof *order);
    for (size_t row = 0; row < rows; row++) starts[columns[0].values[row] + 1]++;
    for (int s = 0; s < STATIONS; s++) starts[s + 1] += next[s] = starts[s];
    for (size_t row = 0; row < rows; row++) order[next[columns[0].values[row]]++] = (uint32_t)row;
    int32_t *mean = allocate(rows, sizeof *mean);
#pragma omp parallel for schedule(dynamic)
    for (int s = 0; s < STATIONS; s++) {
        int64_t sum = 0;
        for (size_t i = starts[s]; i < starts[s + 1]; i++) {
            sum += total[order[i]];
            if (i >= starts[s] + WINDOW) sum -= total[order[i - WINDOW]];
            mean[order[i]] = (int32_t)(sum / WINDOW);
        }
    }
    report_phase("window", lap(&clock));

    int32_t *matrix = allocate(rows * FEATURES, sizeof *matrix);
    for (int c = 0; c < FEATURES; c++) {
#pragma omp parallel for
        for (size_t row = 0; row < rows; row++) matrix[row * FEATURES + c] = columns[c + 1].values[row] - mean[row];
    }
    uint64_t digest = 0;
#pragma omp parallel for reduction(+ : digest)
    for (size_t i = 0; i < rows * FEATURES; i++) digest += digest_pair(i, (uint64_t)matrix[i]);
    report_phase("export", lap(&clock));
    printf("digest %016" PRIx64 "\n", digest);
    return 0;
}
