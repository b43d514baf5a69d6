// C++20 coroutines over arrays that do not fit locally: loops between suspensions, suspensions inside loops, symmetric
// transfer, an exception, destruction half way, and resumption by another thread.
#include <coroutine>
#include <cstdint>
#include <cstdio>
#include <exception>
#include <thread>
#include <utility>
#include <vector>

using u64 = std::uint64_t;
using Cells = std::vector<u64>;

static u64 mix(u64 x) { return (x ^ x >> 31) * 0xd6e8feb86659fd93 >> 11; }

// A generator that another coroutine can also await, for its last value.
struct Task {
    struct promise_type;
    using Handle = std::coroutine_handle<promise_type>;
    struct Return : std::suspend_always {
        std::coroutine_handle<> await_suspend(Handle ended) noexcept { return ended.promise().caller; }
    };
    struct promise_type {
        u64 value = 0;
        std::exception_ptr error;
        std::coroutine_handle<> caller = std::noop_coroutine();
        Task get_return_object() { return Task{Handle::from_promise(*this)}; }
        std::suspend_always initial_suspend() { return {}; }
        Return final_suspend() noexcept { return {}; }
        std::suspend_always yield_value(u64 next) { return value = next, std::suspend_always{}; }
        void return_value(u64 last) { value = last; }
        void unhandled_exception() { error = std::current_exception(); }
    };
    Handle handle;
    explicit Task(Handle handle) : handle(handle) {}
    Task(const Task &) = delete;
    ~Task() { handle.destroy(); }
    bool next() { return handle.resume(), !handle.done(); }
    bool await_ready() { return false; }
    Handle await_suspend(std::coroutine_handle<> caller) { return handle.promise().caller = caller, handle; }
    u64 await_resume() {
        if (handle.promise().error) std::rethrow_exception(handle.promise().error);
        return handle.promise().value;
    }
};

[[gnu::noinline]] static Task each(const Cells &cells, u64 count) {
    for (u64 i = 0; i < count; i++) co_yield cells[i];
    co_return 0;
}

[[gnu::noinline]] static Task batches(Cells &cells, u64 batch) {
    for (u64 start = 0; start + batch <= cells.size(); start += batch) {
        u64 *to = cells.data() + start;
        for (u64 i = 0; i < batch; i++) to[i] = mix(start + i);
        co_yield start;
    }
    co_return 0;
}

[[gnu::noinline]] static Task now_and_then(Cells &cells, u64 count) {
    u64 *to = cells.data(), size = cells.size();
    for (u64 i = 0; i < count; i++) {
        to[mix(i) % size] = i;
        if (i % 5000 == 4999) co_yield mix(i) % size;
    }
    co_return 0;
}

[[gnu::noinline]] static Task look_up(const Cells &cells, u64 from, u64 count) {
    u64 sum = 0;
    for (u64 i = from; i < from + count; i++) {
        sum = sum * 31 + cells[mix(i) % cells.size()];
        if (i == 77777) throw sum;
    }
    co_return sum;
}

[[gnu::noinline]] static Task await_each(const Cells &cells, u64 count) {
    u64 sum = 0;
    for (u64 from = 0; from < 10 * count; from += count) {
        try {
            sum += co_await look_up(cells, from, count);
        } catch (u64 partial) {
            sum ^= partial;
        }
    }
    co_return sum;
}

// The caller reads what the coroutine has just stored, and changes a cell that it will read.
static u64 drive(Task &task, Cells &cells, u64 most_steps) {
    u64 sum = 0;
    for (u64 step = 0; step < most_steps && task.next(); step++) sum = sum * 31 + cells[task.await_resume()]++;
    return sum;
}

int main(int argc, char **) {
    Cells cells(12 << 20);
    Task filling = batches(cells, argc << 16);
    u64 sum = drive(filling, cells, 50);
    std::thread([&] { sum += drive(filling, cells, -1); }).join();
    std::printf("batches: %016lx\n", sum);
    {
        Task abandoned = now_and_then(cells, argc * 100000);
        std::printf("now and then: %016lx\n", drive(abandoned, cells, 8));
    }
    Task outer = await_each(cells, argc * 10000);
    outer.next();
    std::printf("awaited: %016lx\n", outer.await_resume());
    for (Task rows = each(cells, cells.size()); rows.next();) sum = sum * 31 + rows.await_resume();
    std::printf("each: %016lx\n", sum);
}
