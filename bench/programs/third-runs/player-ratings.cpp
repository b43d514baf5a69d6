// Rates a game's players by Colley's method on the graph of who played whom, and lists each country's best.
#include "job.h"

#include <Eigen/IterativeLinearSolvers>
#include <Eigen/SparseCore>
#include <omp.h>

#include <algorithm>
#include <cinttypes>
#include <cmath>
#include <tuple>
#include <vector>

namespace {

constexpr uint64_t kBytesPerMatch = 112;
constexpr uint64_t kMatchesPerPlayer = 10;
constexpr int kCountries = 200;
constexpr int kMatchesToQualify = 10;

struct Player {
    uint64_t account;
    int country;
    int skill;
};

struct Match {
    uint64_t id;
    int winner, loser;
    uint32_t time, seconds;
};

struct Standing {
    int country;
    int64_t rating, opposition;
    uint64_t account;
};

using Matrix = Eigen::SparseMatrix<double, Eigen::RowMajor>;

std::vector<Player> make_players(uint64_t seed, size_t count) {
    std::vector<Player> players(count);
#pragma omp parallel for
    for (size_t i = 0; i < count; i++) {
        Rng rng = row_rng(seed, 1, i);
        players[i] = {rng_next(&rng), int(rng_skewed(&rng, kCountries)), int(100 + rng_below(&rng, 900))};
    }
    return players;
}

std::vector<Match> make_matches(uint64_t seed, size_t count, const std::vector<Player> &players) {
    std::vector<Match> matches(count);
#pragma omp parallel for
    for (size_t i = 0; i < count; i++) {
        Rng rng = row_rng(seed, 2, i);
        int host = rng_scattered(&rng, players.size());
        int guest = host;
        while (guest == host)
            guest = rng_scattered(&rng, players.size());
        bool host_won = int(rng_below(&rng, players[host].skill + players[guest].skill)) < players[host].skill;
        matches[i] = {rng_next(&rng), host_won ? host : guest, host_won ? guest : host,
                      uint32_t(i * 365 * 86400 / count), uint32_t(300 + rng_below(&rng, 3000))};
    }
    return matches;
}

// The equations of the players in first..last.
Matrix colley_rows(const std::vector<Match> &matches, int first, int last, Eigen::VectorXd &played,
                   Eigen::VectorXd &record) {
    std::vector<Eigen::Triplet<double>> entries;
    auto add = [&](int player, int opponent, double result) {
        if (player < first || player >= last)
            return;
        entries.emplace_back(player - first, opponent, -1);
        played[player]++;
        record[player] += result;
    };
    for (const Match &match : matches) {
        add(match.winner, match.loser, 0.5);
        add(match.loser, match.winner, -0.5);
    }
    for (int player = first; player < last; player++)
        entries.emplace_back(player - first, player, 2 + played[player]);
    Matrix rows(last - first, played.size());
    rows.setFromTriplets(entries.begin(), entries.end());
    return rows;
}

// setFromTriplets uses one thread, so each thread makes a band of rows.
Matrix colley_matrix(const std::vector<Match> &matches, int bands, Eigen::VectorXd &played, Eigen::VectorXd &record) {
    const Eigen::Index players = played.size();
    Matrix matrix(players, players);
#pragma omp parallel for ordered
    for (int band = 0; band < bands; band++) {
        const int first = players * band / bands, last = players * (band + 1) / bands;
        const Matrix rows = colley_rows(matches, first, last, played, record);
#pragma omp ordered
        matrix.middleRows(first, last - first) = rows;
    }
    return matrix;
}

int64_t points(double rating) { return std::llround(rating * 10000); }

} // namespace

int main(int argc, char **argv) {
    const Options options = parse_options(argc, argv);
    omp_set_num_threads(options.threads);
    const size_t match_count = options.bytes / kBytesPerMatch;
    const auto players = make_players(options.seed, match_count / kMatchesPerPlayer);
    const auto matches = make_matches(options.seed, match_count, players);

    Eigen::VectorXd played = Eigen::VectorXd::Zero(players.size());
    Eigen::VectorXd record = Eigen::VectorXd::Ones(players.size());
    const Matrix matrix = colley_matrix(matches, options.threads, played, record);
    Eigen::ConjugateGradient<Matrix, Eigen::Lower | Eigen::Upper> solver(matrix);
    solver.setTolerance(1e-6);
    const Eigen::VectorXd ratings = solver.solveWithGuess(record, Eigen::VectorXd::Constant(players.size(), 0.5));
    if (solver.info() != Eigen::Success) {
        fputs("the ratings did not converge\n", stderr);
        return 1;
    }
    const Eigen::VectorXd balance = matrix * ratings;

    std::vector<Standing> standings;
    for (size_t i = 0; i < players.size(); i++) {
        if (played[i] < kMatchesToQualify)
            continue;
        double opposition = ((2 + played[i]) * ratings[i] - balance[i]) / played[i];
        standings.push_back({players[i].country, points(ratings[i]), points(opposition), players[i].account});
    }
    std::sort(standings.begin(), standings.end(), [](const Standing &a, const Standing &b) {
        return std::tie(a.country, b.rating, a.account) < std::tie(b.country, a.rating, b.account);
    });

    uint64_t checksum = 0;
    for (size_t i = 0; i < standings.size(); i++) {
        const Standing &standing = standings[i];
        checksum = mix(mix(mix(checksum + standing.account) + standing.rating) + standing.opposition);
        if (standing.country < 10 && (i == 0 || standings[i - 1].country != standing.country))
            printf("country %d: account %016" PRIx64 ", rating %" PRId64 ", opposition %" PRId64 "\n", standing.country,
                   standing.account, standing.rating, standing.opposition);
    }
    printf("%zu matches, %zu players ranked, %td iterations, checksum %016" PRIx64 "\n", match_count, standings.size(),
           solver.iterations(), checksum);
}
