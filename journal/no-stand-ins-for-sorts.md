# Sorts and calls on text are the library's again

**Problem.** A test from outside found ten programs that could tell our stand-ins for `qsort`, the stable sorts, `strcpy` and the printing functions from the library's own.
Each stand-in gave the right value for a clean input. They differed in the order of comparisons, in addresses, in wrapped functions, and in pinned or protected pages.

| Option | Verdict |
|---|---|
| A test for each way of telling | Four earlier fixes had gone that way, and ten more cases followed. Not tried again |
| Keep the external merge sort where the comparator is proved to be a pure order on integers | A signal's handler, a write barrier or a pinned page still sees it, whatever the comparator does |
| Delete them | Chosen |

**What went.** The runtime's `qsort`; its copy in tuned programs; the prologue of `std::stable_sort` and Rust's `sort`, with the external merge sort; `strcpy` and `strncpy` as a length and a copy;
and the copies of far text for `printf` and its kin, `puts`, `sscanf`, `strcat`, `strdup` and `<<`. The last commit that has them is 1a2f8d8f. [sorts](sorts.md) has what they gained.

**What stays.** Copies of far text go only to functions that take no lock, allocate nothing and call none of the program's code: `strlen`, `strcmp`, `strtol` and their like.
The stand-ins for libstdc++'s containers stay, unless the link wraps a function that they replace or call.

**Cost.** A program with a stable sort or a `qsort` that 1a2f8d8f has tuned must be tuned again.
These are the tests' programs, with one thread in 64 MiB, on four lenders with 20 µs. The commits ran alternately, three times each, on an idle machine of 32 AMD EPYC cores. Runs were stopped at 40 s.

| Load | 1a2f8d8f | bef50772 |
|---|---|---|
| Tuned `std::stable_sort`, 512 MiB of 64-byte rows | 3.6 s (3.3-3.9) | Over 40 s |
| `qsort`, 256 MiB of 8-byte rows | 8.0 s (7.7-8.1) | 8.9 s (8.6-9.0) |
| `qsort`, 128 MiB of 64-byte rows | 1.4 s (1.2-1.4) | Over 40 s |
| Tuned printing of random names, 256 MiB | 1.9 s (1.7-2.0) | Over 40 s |

We had guessed "several times slower". It is over 10, 30 and 20 times.
