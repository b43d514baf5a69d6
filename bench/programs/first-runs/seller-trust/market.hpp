#pragma once

#include <cstdint>
#include <vector>

#include <Eigen/SparseCore>

constexpr size_t kCategories = 200;
constexpr int64_t kOne = 1 << 16; // 1.0 in fixed point

struct Member {
    uint16_t category;
    bool verified, banned;
};

// One review. The accessors let Eigen read it as a matrix entry.
struct Review {
    uint64_t order, listing;
    int32_t buyer, seller;
    uint32_t cents;
    uint16_t age_days, stars;

    int32_t row() const { return seller; }
    int32_t col() const { return buyer; }
    int64_t value() const { return 1 + int64_t{cents} * stars / (30 + age_days); }
};

using Matrix = Eigen::SparseMatrix<int64_t, Eigen::RowMajor>;
using Scores = Eigen::Matrix<int64_t, Eigen::Dynamic, 1>;

std::vector<Member> generate_members(uint64_t seed, size_t count);
std::vector<Review> generate_reviews(uint64_t seed, size_t count, size_t members);

// Scales each column to sum to at most kOne.
void normalise_columns(Matrix &links);

// Personalised PageRank, in which score flows from columns to rows.
Scores page_rank(const Matrix &links, const Scores &restart, int rounds);
