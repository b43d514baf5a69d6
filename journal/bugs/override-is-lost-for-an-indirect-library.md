# A program's replacement of a function was ignored by a library that it loaded only through another

**Status:** mended.

- **Found by:** a tester of users' programs.
- **How it showed:** another answer than the stock build's, without any flag, tuning or job.
- **Cause:** GNU ld exports what the libraries of libraries use, and lld does not. The rule: the program is what GNU ld would make, and only the choice of archives' members was compared.
- **Fix:** both linkers make every link on trial, and lld is told to export whatever GNU ld's file has and its own lacks.
- **Test:** `what_gnu_ld_does_for_the_libraries_of_libraries` in `tests/e2e/tests/relinking.rs`; seen to fail without the fix.
- **Cost:** two trial links, also where there is no archive.
- **Attempts to break it:** none yet by anyone but its author.
