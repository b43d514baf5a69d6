# Short commands halve a job's budget

**Status:** mended.

- **Found by:** a test from outside of [the room for children](children-take-a-full-job-over-its-budget.md).
- **How it showed:** a table of 160 MiB thrashed in a budget of 256, beside `sleep .3 | cat | cat | cat`.
- **Cause:** each young child was charged 24 MiB.
- **Fix:** they have one such allowance between them.
- **Test:** `tiny_children_push_out_no_heap_that_fits` in `trees.rs`.
- **Cost:** many children that all grow at once can again take a full job over its budget for a moment.

## Common code was still charged to each

The test's first load, 100 MiB in 200 beside seven tiny children, still wrote 18 to 34 MiB, and had been replaced by an easier one. The allowance was suspected, wrongly.
Each `cat` was charged its resident size of 8.4 MiB, of which 6.4 are the code of the runtime and the C library. Its proportional size is 2.1 MiB.

| Option | Verdict |
|---|---|
| Subtract what the agent's census finds to be shared | Not built: it looks every 100 ms at best, and the evictions happen before its first look |
| Leave out all that a small child has mapped from files | Not built: a small child may read a large file that way |
| **Leave out its first 6 MiB of those** | Chosen. The child's own measure says how much it has. Nothing is written now, under either load |
