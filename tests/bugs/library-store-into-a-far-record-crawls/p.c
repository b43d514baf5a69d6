// Updates random records, and has the C library store a text in each too.
#include <stdio.h>
#include <stdlib.h>

struct record { unsigned long visits; char name[56]; };

int main(int count, char **arguments) {
    unsigned long rows = atol(arguments[1]), sum = 0;
    struct record *records = malloc(rows * sizeof *records);
    for (unsigned long row = 0; row < rows; row++) records[row] = (struct record){row};
    for (unsigned long step = 0; step < 10000; step++) {
        struct record *record = &records[random() % rows];
        sum += ++record->visits;
        snprintf(record->name, sizeof record->name, "%lu", step);
    }
    printf("%lu %s\n", sum, records[0].name);
}
