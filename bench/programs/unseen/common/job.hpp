// Command line, phase timing and random numbers for the C++ jobs.
#pragma once
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <string>

struct Options {
    size_t mb = 256;
    int threads = 1;
    uint64_t seed = 1;

    Options(int argc, char** argv) {
        bool ok = argc % 2 == 1;
        for (int i = 1; i + 1 < argc; i += 2) {
            std::string flag = argv[i];
            if (flag == "--mb") mb = std::stoull(argv[i + 1]);
            else if (flag == "--threads") threads = std::stoi(argv[i + 1]);
            else if (flag == "--seed") seed = std::stoull(argv[i + 1]);
            else ok = false;
        }
        if (!ok || mb == 0 || threads < 1) {
            std::fprintf(stderr, "usage: %s --mb N --threads T --seed S\n", argv[0]);
            std::exit(2);
        }
    }
};

class PhaseTimer {
    std::chrono::steady_clock::time_point last_ = std::chrono::steady_clock::now();

public:
    void done(const char* name) {
        auto now = std::chrono::steady_clock::now();
        std::fprintf(stderr, "phase %s %.3f\n", name, std::chrono::duration<double>(now - last_).count());
        last_ = now;
    }
};

// SplitMix64, with an independent stream for each row or batch.
class Rng {
    uint64_t state_;

public:
    static uint64_t mix(uint64_t z) {
        z = (z ^ (z >> 30)) * 0xbf58476d1ce4e5b9ULL;
        z = (z ^ (z >> 27)) * 0x94d049bb133111ebULL;
        return z ^ (z >> 31);
    }
    Rng(uint64_t seed, uint64_t stream) : state_(mix(mix(seed) + stream)) {}
    uint64_t next() { return mix(state_ += 0x9e3779b97f4a7c15ULL); }
    uint64_t below(uint64_t n) { return next() % n; }
    // Favours small values; more octaves give a heavier head.
    uint64_t skewed(uint64_t n, int octaves) { return below(((n - 1) >> below(octaves)) + 1); }
};
