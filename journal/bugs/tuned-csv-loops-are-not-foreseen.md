# A tuned loop that reads `in >> key >> comma >> value` waits for the lenders at every row

**Status:** mended.

**Found by:** a test from outside, at b145d9d3.

**Promise.** Of keys that are read from a file, "`fgets`, `getline`, `>>` and `strtol` are followed" (docs/jobs/slow-jobs.md). Only `fscanf` and `fread` are excepted.

**How it shows.** Every time. 300,000 rows are added to a large array. With `in >> key >> value`, or `fgets` and `strtol`, there are about 1,500 faults and misses.
Read the separator into a `char`, or split the line by `strtok` or `sscanf`, and there are about 100,000 when the job is stopped after 15 s.
`explain` says the same of the fast loop and the slow. The warning can advise "Keep this data in an array", which it is.

**Who meets it.** C and C++ jobs that read CSV: these are the three usual ways.

**Cause** (confirmed by the controls). `crates/pass/src/analysis/known.rs` listed `>>` for words and numbers, but not for `char`; nor `strtok` or `sscanf`. So the look-ahead loses the stream's cursor, or the key.

**Fix.** Twins follow `>>` into a character, `get`, `peek`, `ignore`, `strtok`, `strtok_r`, `strsep`, `sscanf` and `fscanf`. [The imitations](../../crates/sections/src/general/scanning.rs) keep their state in a sector of the overlay, so each strand has its own.
An imitation has three operands. So the pass makes one call for a scan's format and one for each field, and the runtime reads the format, which need not be a constant.

**Test.** `general_code_is_foreseen_through_the_usual_ways_of_splitting_a_row` reads 200,000 rows in each of six ways, with 2,100 faults and misses in all. Without the fix, the first way alone had 191,000.

**Cost.** None for a loop that has no such call. A program gains only once it is tuned again.

**What is left.** `fread` for each row, `getc`, `std::ws` and `istream::getline` into an array are not followed. `explain` does not name the call that stops a twin.
