# A tuned library crashed in a process that had no runtime

**Status:** mended.

- **Found by:** an engineer, while mending or attacking other fixes.
- **How it showed:** a stock program that used a tuned zlib died of `SIGSEGV` outside a job, in a long loop.
- **Cause:** two faults in [what stands in for the runtime](program-linked-to-tuned-library-aborts.md). A long inner loop asked
  whether it had overstayed, and the answer zero sent it to its general version. That counts its steps in the pace, for which the
  same zeros stood in as for the table of lines that are away. The rule: a stand-in answers as a runtime with no far memory would.
- **Fix:** the loop is told to stay. The zeros are constant, and the pace has a variable of its own.
- **Test:** `what_is_stored_in_the_pace_does_not_show_in_the_runtimes_variables` in `crates/pass/src/rewrite/standalone.rs`; seen
  to fail without the fix. The new answer has no test of its own, as either version is now right.
- **Cost:** none expected; not measured.
- **Attempts to break it:** A second engineer ran muparser's and jq's tests on their tuned libraries outside a job, and called a library with OpenMP,
  exceptions and long loops from stock Python, under true and random plans. All were right.
