# Two tunings at once destroy a library

**Status:** mended.

- **Found by:** a test of the operator's tools from outside.
- **How it showed:** under `make -j`, two runs of `farside tune --library` on one library both failed, and left the profiling copy in its place for good.
- **Cause:** the second could not link `NAME.farside-original`, as that was there. It fell back on a copy, and so wrote the first one's stand-in over the only real library.
- **Fix:** tunings take turns by library, from before they read a library until they have written it. An original that is there is never replaced, which covers tunings in other containers. A lock file was tried first: an interrupted tuning left it behind, which an older test forbids. `flock` on the folder would hang under a user's own `flock FOLDER make`. Turns by folder came next; a test from outside showed that two stages of a pipeline then wait for each other.
- **Test:** `two_tunings_of_one_library_take_turns` in `libraries.rs`, which fails without the fix. `tunings_of_two_libraries_do_not_take_turns` holds the pipeline. The case of two machines has no test.
- **Cost:** none.
