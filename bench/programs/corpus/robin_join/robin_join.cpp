// A join and a group-by in one Robin Hood table for each thread's share of the keys.

#include "../../corpus/keys/keys.h"

#include <optional>
#include <utility>
#include <vector>

namespace {

constexpr size_t PLAYS_PER_SONG = 5;

struct Song {
    uint32_t length, artist;
    uint64_t played;
};

class Table {
public:
    explicit Table(size_t count) : slots_(count * 3 / 2) {}

    void insert(uint64_t key, Song song) {
        Slot moving{key, 1, song};
        for (size_t at = home(key); moving.distance; at = next(at)) {
            if (slots_[at].distance < moving.distance) std::swap(slots_[at], moving);
            moving.distance += moving.distance != 0;
        }
    }

    Song *find(uint64_t key) {
        for (size_t at = home(key), distance = 1; slots_[at].distance >= distance; at = next(at), distance++) {
            if (slots_[at].key == key) return &slots_[at].song;
        }
        return nullptr;
    }

    template <typename Visit> void for_each(Visit visit) const {
        for (const Slot &slot : slots_) {
            if (slot.distance) visit(slot.song);
        }
    }

private:
    struct Slot {
        uint64_t key;
        uint32_t distance;
        Song song;
    };

    size_t home(uint64_t key) const { return below(mix(key), slots_.size()); }
    size_t next(size_t at) const { return at + 1 == slots_.size() ? 0 : at + 1; }

    std::vector<Slot> slots_;
};

struct Play {
    uint64_t song, listener;
    uint32_t seconds, device;
};

} // namespace

int main(int argc, char **argv) {
    Options options = init_job("robin_join", argc, argv);
    size_t song_count = options.bytes / (48 + PLAYS_PER_SONG * sizeof(Play)), shares = omp_get_max_threads();
    double clock = omp_get_wtime();

    std::vector<Play> plays(song_count * PLAYS_PER_SONG);
#pragma omp parallel for
    for (size_t i = 0; i < plays.size(); i++) {
        uint64_t bits = random_at(options.seed, 1, i), song = skewed(random_at(options.seed, 2, i), song_count * 9 / 8);
        plays[i] = {random_at(options.seed, 0, song), bits >> 20, uint32_t(bits % 300), uint32_t(bits % 7)};
    }
    report_phase("generate", lap(&clock));

    std::vector<std::optional<Table>> tables(shares);
#pragma omp parallel for
    for (size_t share = 0; share < shares; share++) {
        tables[share].emplace(song_count / shares + 1000);
        for (size_t i = 0; i < song_count; i++) {
            uint64_t key = random_at(options.seed, 0, i);
            if (key % shares == share) tables[share]->insert(key, {uint32_t(60 + i % 240), uint32_t(i / 10), 0});
        }
    }
    report_phase("build", lap(&clock));

    uint64_t finished = 0, digest = 0;
#pragma omp parallel for reduction(+ : finished)
    for (size_t i = 0; i < plays.size(); i++) {
        const Song *song = tables[plays[i].song % shares]->find(plays[i].song);
        finished += song && plays[i].seconds >= song->length;
    }
    report_phase("probe", lap(&clock));

#pragma omp parallel for reduction(+ : digest)
    for (size_t share = 0; share < shares; share++) {
        for (const Play &play : plays) {
            if (play.song % shares != share || play.device > 2) continue;
            if (Song *song = tables[share]->find(play.song)) song->played += play.seconds;
        }
        tables[share]->for_each([&](const Song &song) { digest += digest_pair(song.artist, song.played); });
    }
    report_phase("group", lap(&clock));
    printf("finished %" PRIu64 "\ndigest %016" PRIx64 "\n", finished, digest);
}
