# Batches ahead vouched for a wrong guess

**Found** by comparing the corpus's counts before and after [batches were cut to their room](../sections-stragglers.md). It cost only time.

**How it showed.** `chained_join`, at 256 MiB with 2 threads, read 1.7 to 2.3 GB where it had read 0.45.

**Cause.** Its threads take chunks of 2,048 rows in turns. A slice guesses that its loop goes on past its end, and backs off if that proves wrong. But the guess was judged whenever a batch was planned.
So each of the two batches ahead counted as a success before the loop had got there, and together they undid the failure that followed. The mistake is as old as the second batch ahead.
It used to be hidden: overflows kept the batches too short to run ahead of. The cut prevents overflows, and the policy did not hear of it, so it halved a length that no batch had.

**Fix.** The guess is judged once, when the loop is done with the batch. A batch that is cut counts as that short. The program reads 0.42 GB, and no other loop pays for it.

**Test.** `batches_ahead_do_not_count_as_proof_that_runs_follow_each_other`, in `crates/governor/src/batch.rs`, which fails without the fix.
