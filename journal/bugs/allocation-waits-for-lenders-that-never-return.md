# An allocation waited without end for lenders that were stopped for good

**Status:** mended, at a cost that is [still open](#still-open).

- **Found by:** a test from outside of [the fix for restarts of many lenders](allocation-is-refused-while-lenders-take-turns.md), which brought it.
- **How it showed:** three of five lenders got SIGTERM, and stayed for a heap of 200 MiB. The job asked for 24 MiB, and had no answer after 170 s; before that fix it was refused in 0.2 s. The wait also sent lenders away, so that 62 MiB were left with one copy, and writes to them waited.
- **Cause:** only lenders that had left were given up after a time. One that stays for a last copy never leaves. And the allocation asked for turns without any sign that a successor would come.
- **Fix:** [in `restarts.rs`](../../crates/store/src/protocol/coordinator/restarts.rs). A lender that stays is waited for until two minutes after it was told to stop, or after the latest successor came. While two hosts serve, an allocation asks for turns only if a stopped lender has been replaced in the last two minutes, at its address or on its host.
  Writes, syncs, and allocations with fewer than two hosts ask as before, as they cannot be refused.
- **Test:** in the simulator, `an_allocation_is_refused_and_costs_no_copy_if_stopped_lenders_never_return`, which got no answer before; on real processes, `tests/bugs/allocation-waits-for-lenders-that-never-return`.
- **Cost:** none while no lender stops. After several have stopped at once, refusals are put off for two minutes. That goes for a clean retirement too: it has the same signal, drain and exit status as a restart.

| Option | Against it |
|---|---|
| Count the time from the allocation's start | Each allocation would wait two minutes, for as long as the lenders stay, and an allocator tries several times |
| Refuse at once if the lenders have drained and left | Two lenders that are restarted together look just so, and a refusal ends most jobs |
| Send one lender away, to see whether it returns | If it does not, its data has one copy and no room for another, so writes wait, even other jobs' |

## Still open

If most lenders are restarted at once, two hosts go on serving, and none can drain, then none leaves, so none comes back. An allocation that needs their room is refused after the two minutes.
Until a lender has left, a job cannot tell this from the stop above, and one of the two has to lose. Keeping two copies was put first. A cure needs the operator's word that it is a restart.

`tests/bugs/allocation-is-refused-while-most-lenders-restart` shows it. So does the simulator's restart of six lenders of eight, `the_turns_begin_by_themselves_if_six_of_eight_lenders_restart`, which is expected to fail.
For a while only an eased form of it was kept, which begins with one lender's return.

No rule for the job can pass both that story and the test above. Both begin with the same eight lenders, heap and signals; one demands that a lender leaves, and the other that none does.
One cure remains that needs no word from the operator, and is not built: the stopping lenders have room enough to empty one of their number, which could then leave at no risk and show whether it returns.
It needs a stopping lender to take copies and to keep its memory, which today it gives back at half of its timeout, and all jobs to agree on the lender.

The time limits have since become [one rule for all processes](../lenders-that-are-expected-back.md).
