# The differential test failed on crowded cores, with no wrong answer

**Status:** the timeout was reproduced, and is mended in the test. The warnings were not reproduced; their likely cause is removed.

- **Found by:** `make test`, twice, at loads of 200 to 500 on 32 cores: `sixteen_programs_agree_and_use_every_kind_of_section`.
- **How it showed:** seed 4's random plan ran into the fuzzer's limit of 300 s. Seed 1 gave the right output, but warned that a lender was far slower than the others, and any warning fails a program. The other run reportedly lost a lender; its output was not kept.
- **Cause:** both assert speed. Seed 4 makes 65,000 round trips one after another, and on crowded cores each waits for a core in the job and in a lender. Four lenders of one thread serve eight jobs, and compete with all other tests, so one may really be slow or silent.
- **Fix:** the test's lenders [go before other processes](../../tests/e2e/src/cluster.rs), as they stand for machines of their own. Every warning still fails a program.
  And [the 300 s are divided by the crowding](../../tests/differential/src/patience.rs) as they are spent: while the machine has a core for each runnable thread, the limit is what it was.
  A second reader found that looser in every run of `make test`, which itself overloads the cores, and without a bound, as a job that spins raises its own limit. The divisor is now at most 4. **It is an eased limit.**
- **Test:** the two in `patience.rs`.
- **Cost:** on a crowded machine a hang takes longer to show, and a crawl may pass.

Seed 4's run, on four cores:

| Beside it | Lenders | Outcome |
|---|---|---|
| Another seed, and three tunings | As any process | 38 s |
| 28 busy loops, and three more jobs | As any process | Half done after 200 s, so it would have failed |
| The same, in the same minutes | Niceness -10 | 197 s |

So the priority alone leaves too little room. Not tried: a higher priority for the jobs too, whose eight workers would starve the other tests.
