# A long inner loop kept a wrong plan to its end

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** tuned on short, sorted groups, a program made one long, shuffled group at a round trip for each access.
- **Cause:** the loop had no poll, and a loop that ran in strips had no handover. The rule: whether a loop can leave its version
  goes by its code, never by its profile. It was also broken by a single loop that the profile took for a sweep, by a short loop
  in a callee, and by the inner loops of original versions.
- **Fix:** every inner loop that can miss at random [polls](inner-loop-never-hears-signal.md), and hands over to the general
  version, at the head of each strip too. A loop may switch unless its code shows that it only sweeps, and such a nest has a
  general version even if the plan asks for none there. An original version asks from its inner loops once it is 1,024 iterations
  overdue, which is after at most 66,560, and the general version relieves it if the governor wants that, or if its page faults
  have cost 50 ms more. A nest that walks long lists has no general version, so the governor never gives it the original.
- **Test:** the last four tests of `tests/e2e/tests/tuning/rewrites.rs`; their program was seen to crawl in each without the fix.
  Clusters 3000 and 3013 of the checker's seed 3 pass.
- **Cost:** with 2 GiB at 8% and two threads, on a busy machine, before and after this round's changes to polls, handovers and
  prefetches: `join` 11.1 and 9.3 s, `rollup` 3.5 and 3.5 s (three runs each), `pagerank` 8.1 and 10.1 s (one run each), and with
  one thread 14.3 and 13.5 s (three runs each). All three fetch under 1% of their bytes by faults.
- **Attempts to break it:** a second engineer gave wrong plans to the leaf loop of a recursion and to an inner loop of updates; both
  made 600,000 picks in about a thousand rounds. A function that calls `setjmp` has no general version, and had not ended in 25 s
  on a busy machine; nor had a loop whose next index depends on what it has loaded.
