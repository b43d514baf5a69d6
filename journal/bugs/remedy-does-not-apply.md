# Warnings gave remedies that did not apply

**Status:** mended. **Found by:** a test from outside, which saw each once.

| What was said | Cause | Fix | Test |
|---|---|---|---|
| "Run `farside tune`", to a tuned job, and to any stock program with line tables, such as a language's runtime | The remedy was guessed from the text of the site | The agent notes how each site's code was built: tuned, tunable, from a source that is at hand, or stock. `--stats` has that as each line's `build` | `a_stock_program_is_told_to_tune_only_if_its_source_is_at_hand`, and two older tests of `visibility.rs` |
| Each worker of a pool warned, with a larger "N MiB more" than the last | Each process has its own verdict, and its warning had the sum over those that had had theirs | A line is named once for the whole job. The sum counts workers that have only begun to thrash, and is called the whole job's | `workers_that_thrash_at_one_line_give_one_warning` |
| `--compare FOLDER` failed only after the local run | It was first opened then | It is checked first, and so is `--stdin` | `a_folder_to_compare_is_refused_before_any_run` |
| "Tuning again takes one run", but without the cache it built all packages, only to say "up to date" | The stamp was a hash of the builds | It is a hash of the installed packages, and is checked before anything is built. A package that failed to build is left out of it, so it is tried again | `a_folder_stays_up_to_date_without_the_cache_of_builds` |

**Cost.** A tuning of packages reads the installed ones once or twice more. The agent looks up two sections for each address that it samples.

**What is left.** Any tuned package makes a whole Python process count as tuned, so a folder that was tuned for another script gets no advice to tune again.
Statistics of an older release have no `build`, so their report advises no tuning of native code.
