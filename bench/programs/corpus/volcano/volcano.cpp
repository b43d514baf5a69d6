// A query as a tree of operators, each of which pulls one row at a time from its child through a virtual call.

#include "../../corpus/keys/keys.h"

#include <memory>
#include <vector>

namespace {

constexpr size_t LOANS_PER_BOOK = 5, SHELVES = 64;

struct Book {
    uint64_t isbn;
    uint32_t shelf, pages;
};

struct Loan {
    uint64_t isbn;
    uint32_t day, length;
    uint64_t reader;
};

struct Row {
    Loan loan;
    Book book;
};

struct Operator {
    virtual ~Operator() = default;
    virtual bool next(Row &row) = 0;
};

struct Scan : Operator {
    const Loan *at, *end;
    Scan(const Loan *first, const Loan *last) : at(first), end(last) {}
    bool next(Row &row) override {
        if (at == end) return false;
        row.loan = *at++;
        return true;
    }
};

struct Since : Operator {
    std::unique_ptr<Operator> child;
    uint32_t day;
    Since(std::unique_ptr<Operator> input, uint32_t first_day) : child(std::move(input)), day(first_day) {}
    bool next(Row &row) override {
        while (child->next(row)) {
            if (row.loan.day >= day) return true;
        }
        return false;
    }
};

struct Lookup : Operator {
    std::unique_ptr<Operator> child;
    const std::vector<Book> &slots;
    Lookup(std::unique_ptr<Operator> input, const std::vector<Book> &table) : child(std::move(input)), slots(table) {}
    bool next(Row &row) override {
        while (child->next(row)) {
            for (size_t at = mix(row.loan.isbn) % slots.size(); slots[at].isbn; at = (at + 1) % slots.size()) {
                if (slots[at].isbn != row.loan.isbn) continue;
                row.book = slots[at];
                return true;
            }
        }
        return false;
    }
};

} // namespace

int main(int argc, char **argv) {
    Options options = init_job("volcano", argc, argv);
    size_t book_count = options.bytes / (2 * sizeof(Book) + LOANS_PER_BOOK * sizeof(Loan));
    double clock = omp_get_wtime();

    std::vector<Loan> loans(book_count * LOANS_PER_BOOK);
#pragma omp parallel for
    for (size_t i = 0; i < loans.size(); i++) {
        uint64_t bits = random_at(options.seed, 1, i), book = skewed(random_at(options.seed, 2, i), book_count * 9 / 8);
        loans[i] = {random_at(options.seed, 0, book) | 1, uint32_t(bits % 1000), uint32_t(1 + (bits >> 16) % 30), bits >> 40};
    }
    report_phase("generate", lap(&clock));

    std::vector<Book> slots(2 * book_count);
    for (size_t i = 0; i < book_count; i++) {
        uint64_t isbn = random_at(options.seed, 0, i) | 1;
        size_t at = mix(isbn) % slots.size();
        while (slots[at].isbn) at = (at + 1) % slots.size();
        slots[at] = {isbn, uint32_t(i % SHELVES), uint32_t(50 + i % 700)};
    }
    report_phase("build", lap(&clock));

    uint64_t page_days[SHELVES] = {};
#pragma omp parallel reduction(+ : page_days[:SHELVES])
    {
        auto border = [&](size_t part) { return loans.data() + loans.size() * part / omp_get_num_threads(); };
        std::unique_ptr<Operator> plan = std::make_unique<Scan>(border(omp_get_thread_num()), border(omp_get_thread_num() + 1));
        plan = std::make_unique<Since>(std::move(plan), 300);
        plan = std::make_unique<Lookup>(std::move(plan), slots);
        for (Row row; plan->next(row);) page_days[row.book.shelf] += row.book.pages * row.loan.length;
    }
    report_phase("query", lap(&clock));

    for (size_t shelf = 0; shelf < SHELVES; shelf += 8) printf("shelf %zu %" PRIu64 "\n", shelf, page_days[shelf]);
}
