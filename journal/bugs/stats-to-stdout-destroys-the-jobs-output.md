# `--stats /dev/stdout` erased the job's output

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** with its output in a file, a job exited with 0 and the file held only the figures. An appended log lost its earlier lines, and a named pipe hung the exit.
- **Cause:** the stream was opened by its name, with truncation, at the start and again at the exit.
- **Fix:** `farside run` [copies the descriptor](../../crates/cli/src/commands/run/stats_file.rs), or opens the stream once, and each program hands that on. A plain name for the job's own output counts as a stream too.
- **Test:** `statistics_that_go_to_a_stream_overwrite_nothing` in `retries.rs`.
- **Cost:** none.
