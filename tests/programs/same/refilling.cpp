// A recursion that passes through the standard library: a stream's buffer refills itself by a function that reads another stream.
// READ says how. Argument: the depth.
#include <cstdio>
#include <cstdlib>
#include <istream>
#include <thread>
const long rows = 2000000;
long *next, *value;
std::istream *streams;
long walk(long row, long depth);

struct Refilling : std::streambuf {
    long row, depth;
    char letter;
    int underflow() override {
        letter = 'a' + (walk(row, depth) & 15);
        setg(&letter, &letter, &letter + 1);
        return letter;
    }
} *buffers;

// The stock compiler finds it too large to inline.
long digest(long row) {
    volatile long scratch[200];
    scratch[row % 200] = value[next[row]];
    unsigned long hash = scratch[row % 200];
#pragma clang loop unroll(full)
    for (int round = 0; round < 40; round++) hash = (hash ^ hash >> 29) * (0x9e3779b97f4a7c15 + 2 * round);
    return hash >> 40;
}

long walk(long row, long depth) {
    long sum = 0;
    for (long k = 0; k < 8 + row % 2; k++) sum += digest((row * 8 + k) % rows);
    if (depth == 0) return sum;
    buffers[depth].row = next[row], buffers[depth].depth = depth - 1;
    std::istream &stream = streams[depth];
    return sum ^ (READ);
}

long descend(long row, long depth) {
    for (long level = 0; level <= depth; level++) new (streams + level) std::istream(new (buffers + level) Refilling);
    return walk(row, depth);
}

int main(int, char **arguments) {
    next = new long[rows], value = new long[rows];
    streams = (std::istream *)malloc(200000 * sizeof *streams), buffers = (Refilling *)malloc(200000 * sizeof *buffers);
    for (long row = 0; row < rows; row++) next[row] = (row * 0x9e3779b1 + 7) % rows, value[row] = row;
    long sum = 0;
    for (int row = 0; row < 300; row++) sum += descend(row, 500);
    std::thread([&] { sum += descend(0, atol(arguments[1])); }).join();
    printf("%ld\n", sum);
}
