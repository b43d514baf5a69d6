# Short commands halve a job's budget

**Status:** mended.

- **Found by:** a test from outside of [the room for children](children-take-a-full-job-over-its-budget.md).
- **How it showed:** a table of 160 MiB thrashed in a budget of 256, beside `sleep .3 | cat | cat | cat`.
- **Cause:** each young child was charged 24 MiB.
- **Fix:** they have one such allowance between them.
- **Test:** `tiny_children_push_out_no_heap_that_fits` in `trees.rs`.
- **Cost:** many children that all grow at once can again take a full job over its budget for a moment.
