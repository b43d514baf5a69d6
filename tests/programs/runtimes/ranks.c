// MPI ranks pass large blocks round a ring, and sum them.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

enum { WORDS = 20 << 20 };

int main(int count, char **arguments) {
    int rank, ranks;
    unsigned long sum = 0, total;
    MPI_Init(&count, &arguments), MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    for (int round = 0; round < 3; round++) {
        unsigned long *out = malloc(WORDS * sizeof *out), *in = malloc(WORDS * sizeof *in);
        for (long i = 0; i < WORDS; i++) out[i] = i * (rank + 3) + round;
        MPI_Sendrecv(out, WORDS, MPI_UNSIGNED_LONG, (rank + 1) % ranks, 0, in, WORDS, MPI_UNSIGNED_LONG,
                     (rank + ranks - 1) % ranks, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        for (long i = 0; i < WORDS; i++) sum = sum * 31 + in[i];
        free(out), free(in);
    }
    MPI_Reduce(&sum, &total, 1, MPI_UNSIGNED_LONG, MPI_BXOR, 0, MPI_COMM_WORLD);
    if (!rank) printf("%lu\n", total);
    return MPI_Finalize();
}
