// Cleans a table of doubles that is stored by rows: fills gaps, standardises some columns, bins, and drops outliers.

#include "../../corpus/keys/keys.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace {

struct Table {
    size_t rows, columns;
    std::vector<double> cells;

    double &at(size_t row, size_t column) { return cells[row * columns + column]; }
};

} // namespace

int main(int argc, char **argv) {
    Options options = init_job("wide_table", argc, argv);
    volatile size_t columns = 20;
    Table table{options.bytes / (8 * columns + 16), columns, {}};
    double clock = omp_get_wtime();

    table.cells.assign(table.rows * table.columns, NAN);
#pragma omp parallel for
    for (size_t row = 0; row < table.rows; row++) {
        for (size_t column = 0; column < table.columns; column++) {
            uint64_t bits = random_at(options.seed, column, row);
            if (bits % 16) table.at(row, column) = double(bits >> 54);
        }
    }
    report_phase("generate", lap(&clock));

#pragma omp parallel for
    for (size_t column = 0; column < 8; column++) {
        double last = 0, sum = 0, squares = 0;
        for (size_t row = 0; row < table.rows; row++) {
            if (std::isnan(table.at(row, column))) table.at(row, column) = last;
            last = table.at(row, column);
            sum += last, squares += last * last;
        }
        double mean = sum / double(table.rows), deviation = std::sqrt(squares / double(table.rows) - mean * mean);
        for (size_t row = 0; row < table.rows; row++) table.at(row, column) = (table.at(row, column) - mean) / deviation;
    }
    report_phase("standardise", lap(&clock));

    std::vector<double> score(table.rows);
#pragma omp parallel for
    for (size_t row = 0; row < table.rows; row++) score[row] = std::exp(table.at(row, 0)) + std::log1p(std::fabs(table.at(row, 1)));
    std::vector<double> copy = score;
    std::nth_element(copy.begin(), copy.begin() + copy.size() * 9 / 10, copy.end());
    double limit = copy[copy.size() * 9 / 10];
    std::vector<bool> is_kept(table.rows);
    for (size_t row = 0; row < table.rows; row++) is_kept[row] = score[row] < limit;
    report_phase("score", lap(&clock));

    size_t kept = 0;
    for (size_t row = 0; row < table.rows; row++) {
        if (is_kept[row]) std::copy_n(&table.at(row, 0), table.columns, &table.at(kept++, 0));
    }
    uint64_t digest = 0;
#pragma omp parallel for reduction(+ : digest)
    for (size_t row = 0; row < kept; row++) digest += digest_pair(row, uint64_t(1000 * (table.at(row, 3) + 5)));
    report_phase("drop", lap(&clock));
    printf("kept %zu\ndigest %016" PRIx64 "\n", kept, digest);
}
