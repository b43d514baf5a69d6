#include "market.hpp"

constexpr int64_t kDampingPercent = 85;

void normalise_columns(Matrix &links) {
    const Scores totals = links.transpose() * Scores::Ones(links.rows());
#pragma omp parallel for schedule(dynamic, 4096)
    for (Eigen::Index row = 0; row < links.rows(); row++) {
        for (Matrix::InnerIterator link(links, row); link; ++link)
            link.valueRef() = link.value() * kOne / totals[link.col()];
    }
}

Scores page_rank(const Matrix &links, const Scores &restart, int rounds) {
    Scores scores = restart, inflow(restart.size());
    for (int round = 0; round < rounds; round++) {
        inflow.noalias() = links * scores; // Eigen runs this on the OpenMP threads
        scores = (inflow / kOne * kDampingPercent + restart * (100 - kDampingPercent)) / 100;
    }
    return scores;
}
