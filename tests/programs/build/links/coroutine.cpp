#include <coroutine>
#include <cstdio>
struct Task {
    struct promise_type {
        Task get_return_object() { return {std::coroutine_handle<promise_type>::from_promise(*this)}; }
        std::suspend_always initial_suspend() { return {}; }
        std::suspend_never final_suspend() noexcept { return {}; }
        void return_void() {}
        void unhandled_exception() {}
    };
    std::coroutine_handle<promise_type> handle;
};
Task fill(double *to) { for (int i = 0; i < 32; i++) to[i] = -1 + i * .1; co_return; }
int main(int count, char **) {
    double *edges = new double[500000 * count]();
    fill(edges).handle.resume();
    for (int i = 0; i < 32; i++) std::printf("%a\n", edges[i * count]);
}
