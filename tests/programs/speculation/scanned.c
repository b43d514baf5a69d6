// Updates random records of a large table, and reads numbers into them by `sscanf`. Usage: scanned MIB ROWS
// Some rows end early, two fields of a format share their bytes, and some texts lie in the record that they are read into.
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

typedef struct {
    long visits, last;
    float weight;
    union { int whole; short low; };
    char flag, unused[7];
    union { char text[32]; int numbers[2]; };
} Record;

int main(int count, char **words) {
    const size_t records = ((size_t)atol(words[1]) << 20) / sizeof(Record), rows = atol(words[2]);
    Record *table = malloc(records * sizeof *table);
    for (size_t at = 0; at < records; at++) table[at] = (Record){at, 1, 2, {3}, 4, .text = "1 22"};
    FILE *file = tmpfile();
    for (size_t row = 0; row < rows; row++) {
        const char *formats[] = {"%ld,%ld,1.5,70000,9,7\n", "%ld,%ld,0.25,x\n", "%ld,\n"};
        const long key = random() % records;
        fprintf(file, formats[row % 3], key, random());
    }
    rewind(file);

    char line[100], *rest;
    uint64_t digest = 0;
    for (size_t row = 0; fgets(line, sizeof line, file); row++) {
        Record *record = &table[strtol(line, &rest, 10)];
        record->visits++;
        digest += sscanf(rest, ",%ld,%f,%d,%hd,%hhd", &record->last, &record->weight, &record->whole, &record->low, &record->flag);
        if (row % 512 == 0) digest += sscanf(record->text, "%d %d", &record->numbers[0], &record->numbers[1]);
    }
    for (size_t word = 0; word < records * sizeof *table / sizeof digest; word++) digest = digest * 31 + ((uint64_t *)table)[word];
    printf("%lx\n", digest);
}
