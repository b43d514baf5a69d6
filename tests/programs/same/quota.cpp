// With -DALLOCATOR, an `operator new` that has a quota. Without, a loop whose new-handler reads the rows that it has just written.
// With -DUSUAL that loop has the usual `operator new`.
#include <cstdio>
#include <cstdlib>
#include <new>

#ifdef ALLOCATOR
std::size_t quota_left = -1;

void *operator new(std::size_t bytes) {
    while (bytes > quota_left) std::get_new_handler()();
    quota_left -= bytes;
    return std::malloc(bytes);
}

void operator delete(void *block, std::size_t bytes) noexcept { quota_left += bytes, std::free(block); }
#else
#ifndef USUAL
extern
#endif
    std::size_t quota_left;

struct Batch {
    Batch *earlier;
    std::size_t first, end;
};
long *amounts;
Batch *pending;
unsigned long total;

void add_up_and_free() {
    while (Batch *batch = pending) {
        for (std::size_t i = batch->first; i < batch->end; i++) total += amounts[i];
        pending = batch->earlier;
        ::operator delete(batch, sizeof(Batch));
    }
}

struct Rows {
    long *column;
    ~Rows() { std::free(column); }
};

int main(int, char **arguments) {
    std::size_t count = std::atol(arguments[1]);
    Rows rows{amounts = static_cast<long *>(std::malloc(count * sizeof(long)))};
    quota_left = 1000 * sizeof(Batch);
    std::set_new_handler(add_up_and_free);
    for (std::size_t i = 0; i < count; i++) {
        rows.column[i] = i * 7919 % 1013;
        if (i % 1000 == 999) {
            Batch *batch = static_cast<Batch *>(::operator new(sizeof(Batch)));
            *batch = {pending, i - 999, i + 1};
            pending = batch;
        }
    }
    add_up_and_free();
    std::printf("%lu\n", total);
    return 0;
}
#endif
