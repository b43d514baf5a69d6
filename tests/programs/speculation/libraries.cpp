// Reaches far memory at random by way of the C and C++ libraries. The first argument says how, and the second for how many rows.
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <fstream>
#include <map>
#include <random>
#include <sstream>
#include <string>
#include <unordered_map>
#include <vector>

#include <unistd.h>

static std::mt19937_64 random_bits(1);
static uint64_t digest;
static void add(uint64_t value) { digest = (digest ^ value) * 0x100000001b3; }

// Functions that read a text, and give back places in it. A few texts are too long to be copied.
static void texts(size_t rows) {
    std::vector<std::string> all(rows);
    for (size_t row = 0; row < rows; row++)
        all[row] = " " + std::to_string(row) + ",2.5e1;" + std::string(row % 997 ? 100 + row % 90 : 300, 'a' + row % 3) + "/end";
    for (size_t turn = 0; turn < rows; turn++) {
        const std::string &text = all[random_bits() % rows];
        const char *start = text.c_str();
        auto place = [&](const void *found) { add(found ? (const char *)found - start : -1); };
        char *end;
        add(strtol(start, &end, 10)), place(end);
        add(strtod(end + 1, &end)), place(end);
        place(memchr(start, 'b', text.size())), place(strchr(start, 'c')), place(strrchr(start, 'a')), place(strstr(start, "b/e"));
        add(atoi(start)), add(strcspn(start, "/")), add(strncmp(start, " 12", 3) < 0), add(strnlen(start, 120));
    }
}

// Keys that are parsed from a file.
static void files(size_t rows) {
    std::vector<uint64_t> table(rows * 24);
    for (uint64_t &value : table) value = random_bits();
    char path[] = "/tmp/rows.XXXXXX", line[64];
    FILE *file = fdopen(mkstemp(path), "w+");
    for (size_t row = 0; row < rows; row++) fprintf(file, "row 1.5 %zu\n", size_t(random_bits() % table.size()));
    rewind(file);
    std::ifstream words(path), lines(path);
    unlink(path);

    while (fgets(line, sizeof line, file)) add(table[strtoul(strchr(line, '.') + 2, nullptr, 10)]);
    std::string word, text;
    double weight;
    for (size_t key; words >> word >> weight >> key;) add(table[key]);
    while (std::getline(lines, text)) {
        std::istringstream fields(text);
        for (int field = 0; field < 3; field++) std::getline(fields, word, ' ');
        add(table[std::stoul(word)]);
    }
}

// Keys that are split from the other fields of a file's rows. Each way reads all the rows.
static void split_rows(size_t rows) {
    std::vector<uint64_t> table(rows * 80);
    for (uint64_t &value : table) value = random_bits();
    char path[] = "/tmp/rows.XXXXXX", line[64], name[16], comma;
    FILE *file = fdopen(mkstemp(path), "w+");
    for (size_t row = 0; row < rows; row++) fprintf(file, "ab,1.5,%zu\n", size_t(random_bits() % table.size()));
    rewind(file);
    std::ifstream extracted(path), ignored(path);
    unlink(path);

    size_t key;
    double weight;
    while (extracted >> comma >> comma >> comma >> weight >> comma >> key) add(table[key]);
    while (ignored.ignore(16, ',') >> weight && ignored.get() == ',' && ignored >> key) add(table[key]);
    while (fscanf(file, "%15[^,],%*f,%zu\n", name, &key) == 2) add(table[key]);
    for (rewind(file); fgets(line, sizeof line, file);)
        if (sscanf(line, "%2s,%lf,%zu", name, &weight, &key) == 3) add(table[key]);
    for (rewind(file); fgets(line, sizeof line, file);) {
        strtok(line, ","), strtok(nullptr, ",");
        add(table[atol(strtok(nullptr, ",\n"))]);
    }
    for (rewind(file); fgets(line, sizeof line, file);) {
        char *rest = line;
        strsep(&rest, ","), strsep(&rest, ",");
        add(table[atol(rest)]);
    }
}

// It makes a few nodes take much memory.
struct Wide {
    uint64_t words[24];
};

// Many small hash tables, each of whose nodes lie anywhere.
static void tables(size_t rows) {
    std::vector<std::unordered_map<uint64_t, Wide>> all(rows / 100);
    for (size_t row = 0; row < rows; row++) {
        uint64_t key = random_bits();
        all[key % all.size()][key].words[0] = row;
    }
    for (const auto &table : all)
        for (const auto &[key, wide] : table) add(key + wide.words[0]);
}

// One large tree, which is walked in order, and then freed or abandoned.
static void tree(size_t rows, bool is_freed) {
    std::map<uint64_t, Wide> all;
    for (size_t row = 0; row < rows; row++) all[random_bits()].words[0] = row;
    for (const auto &[key, wide] : all) add(key + wide.words[0]);
    if (!is_freed) new (&all) std::map<uint64_t, Wide>;
}

int main(int, char **arguments) {
    const std::string kind = arguments[1];
    const size_t rows = atol(arguments[2]);
    if (kind == "texts" || kind == "all") texts(rows);
    if (kind == "files" || kind == "all") files(rows);
    if (kind == "fields" || kind == "all") split_rows(rows);
    if (kind == "tables" || kind == "all") tables(rows);
    if (kind == "tree" || kind == "freed_tree" || kind == "all") tree(rows, kind != "tree");
    printf("%lx\n", digest);
}
