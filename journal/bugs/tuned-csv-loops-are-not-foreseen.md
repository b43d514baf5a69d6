# A tuned loop that reads `in >> key >> comma >> value` waits for the lenders at every row

**Status:** open. Its reproducer is `tests/bugs/tuned-csv-loops-are-not-foreseen`.

**Found by:** a test from outside, at b145d9d3.

**Promise.** Of keys that are read from a file, "`fgets`, `getline`, `>>` and `strtol` are followed" (docs/jobs/slow-jobs.md). Only `fscanf` and `fread` are excepted.

**How it shows.** Every time. 300,000 rows are added to a large array. With `in >> key >> value`, or `fgets` and `strtol`, there are about 1,500 faults and misses.
Read the separator into a `char`, or split the line by `strtok` or `sscanf`, and there are about 100,000 when the job is stopped after 15 s.
`explain` says the same of the fast loop and the slow. The warning can advise "Keep this data in an array", which it is.

**Who meets it.** C and C++ jobs that read CSV: these are the three usual ways.

**Cause** (confirmed by the controls). `crates/pass/src/analysis/known.rs:109-124` lists `>>` for words and numbers, but not for `char`; nor `strtok` or `sscanf`. So the look-ahead loses the stream's cursor, or the key.

**A fix of the kind.** Imitate those in `crates/sections/src/general/input.rs`, with `get`, `strsep` and `strtok_r`. Have `explain` name the call that stops a look-ahead.

**At 902e5cdf.** Not tried.
