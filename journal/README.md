# The journal

One file for each decision: the problem, what was tried with its numbers, what failed, and why we chose. Each was written when
the decision was made, so [ARCHITECTURE.md](../ARCHITECTURE.md) is the place for the code as it is. Read that first.

## Start with these

1. [study-random-access](study-random-access.md) and [study-streams-and-faults](study-streams-and-faults.md): the measurements from which the design follows.
2. [main-job](main-job.md): the headline's history, and where the time goes.
3. [sections-gathers](sections-gathers.md), [pass-scouts](pass-scouts.md) and [sections-suspended-scouts](sections-suspended-scouts.md): the hardest problem, random access, and the designs that lost. [sections-tangles](sections-tangles.md) has loops that work in place against their plan.
4. [sections-claims](sections-claims.md): why a wrong plan cannot give a wrong answer.
5. [store-fencing-and-repair](store-fencing-and-repair.md): why a failed lender cannot either, and [lender-caretakers](lender-caretakers.md): even while the job is suspended.
6. [what-each-technique-is-worth](what-each-technique-is-worth.md): each mechanism, switched off in turn.
7. [bugs](bugs.md): what the checks found, and how each was mended. [The open ones](../tests/bugs/README.md) have a list of their own.

## The rest, by the first word of their names

| To learn about | Read |
|---|---|
| building and tuning a program | `driver-*`, `profile-*`, `plan-*`, `pass-*`, [fast-paths](fast-paths.md), [tuned-frames-on-fibers](tuned-frames-on-fibers.md), and [study-toolchain](study-toolchain.md) |
| what runs inside a job | [governor](governor.md), [escape-from-a-crawl](escape-from-a-crawl.md), [samples-that-looked-like-a-crawl](samples-that-looked-like-a-crawl.md), [plan-from-misses](plan-from-misses.md), [page-faults-first](page-faults-first.md), [buffers-of-an-ended-loop](buffers-of-an-ended-loop.md), [rules-of-the-planner](rules-of-the-planner.md), [threads-beside-an-exit](threads-beside-an-exit.md), [mends-since-0.3.0](mends-since-0.3.0.md), [study-new-programs](study-new-programs.md), [warning-of-a-slow-job](warning-of-a-slow-job.md), [general-tier](general-tier.md), [cost-of-the-general-tier](cost-of-the-general-tier.md), [where-twenty-programs-lose](where-twenty-programs-lose.md), [cheaper-twins-and-sectors](cheaper-twins-and-sectors.md), [strands](strands.md), [pruning-twins](pruning-twins.md), [sections-prefetch-distance](sections-prefetch-distance.md), [sorts](sorts.md), [stable-sort-depth-first](stable-sort-depth-first.md), [qsort-fetches-ahead](qsort-fetches-ahead.md), [keys-behind-pointers](keys-behind-pointers.md), [cliffs](cliffs.md), [growth](growth.md), [lost-slices](lost-slices.md), [paging-by-the-run](paging-by-the-run.md), [paging-fewer-round-trips](paging-fewer-round-trips.md), [paging-side-by-side](paging-side-by-side.md), [paging-sweeps-and-tables](paging-sweeps-and-tables.md), [paging-where-a-fault-waits](paging-where-a-fault-waits.md), [paging-with-sixteen-threads](paging-with-sixteen-threads.md), [study-everyday-operations](study-everyday-operations.md), [one-owner-for-memory](one-owner-for-memory.md), `runtime-*`, `heap-*`, `cache-*`, `sections-*`, `system-calls-*`, [exits-from-rewritten-code](exits-from-rewritten-code.md), [attack-on-the-process](attack-on-the-process.md) |
| the studies from which the present design follows | `study-*`; [marks](marks.md) has the aims, and the latest figure for each |
| the network and the cluster | [reads-among-many-lenders](reads-among-many-lenders.md), [sections-two-batches-ahead](sections-two-batches-ahead.md), [sections-fewer-sends](sections-fewer-sends.md), [store-hot-means-saturated](store-hot-means-saturated.md), [store-gathered-objects-stay](store-gathered-objects-stay.md), `store-*`, `lender-*`, `transport-*`, `cluster-*` |
| how we know that it is right | [what-counts-as-a-wrong-answer](what-counts-as-a-wrong-answer.md), `checker-*`, [promise-verdicts](promise-verdicts.md), [promise-runs](promise-runs.md), [attack-on-the-cluster](attack-on-the-cluster.md), [attack-on-sorts-budgets-and-witnesses](attack-on-sorts-budgets-and-witnesses.md), [attack-on-python-rust-and-the-faster-paths](attack-on-python-rust-and-the-faster-paths.md), [attack-on-the-mended-wrong-answers](attack-on-the-mended-wrong-answers.md), [store-simulator](store-simulator.md), [differential-fuzzer](differential-fuzzer.md), [effects-of-speculation](effects-of-speculation.md) |
| programs that were not written for us | [first-runs](first-runs.md), [why-loops-forfeit-the-plan](why-loops-forfeit-the-plan.md), [waits-and-calls-that-served-nothing](waits-and-calls-that-served-nothing.md), [second-runs](second-runs.md) and [generality-table](generality-table.md) first; `generality-*`, [pass-corpus](pass-corpus.md), [real-software](real-software.md) |
| installing, and the report | [newcomer](newcomer.md), [packages-and-slurm](packages-and-slurm.md), [core-dumps](core-dumps.md), [runtime-sampler](runtime-sampler.md), [rescuing-a-job](rescuing-a-job.md), [pipelines-and-schedulers](pipelines-and-schedulers.md), [a-tree-of-processes](a-tree-of-processes.md), [fork-guardian](fork-guardian.md), [fork-keepers](fork-keepers.md), [narrowing-snapshots](narrowing-snapshots.md), [workers-adopt-inherited-lines](workers-adopt-inherited-lines.md), [diagnosis-in-python](diagnosis-in-python.md), [driver-python-budget](driver-python-budget.md), [driver-python-exactness](driver-python-exactness.md), [driver-python-parts](driver-python-parts.md) |
| how large the code is, and which rules we tried to delete | [size-of-the-code](size-of-the-code.md), [layout-of-the-crates](layout-of-the-crates.md), which has the old names, [cache-structure](cache-structure.md) |
| how the checks are kept quick, and a loss of speed is noticed | [one-pool-of-tests](one-pool-of-tests.md), [regression-records](regression-records.md), [publishing-on-one-commit](publishing-on-one-commit.md) |
| what was mended for 0.6.0 | [night-with-harder-faults](night-with-harder-faults.md), [store-even-pairs](store-even-pairs.md), [writes-wait-at-home](writes-wait-at-home.md), [budgets-are-measured](budgets-are-measured.md), [orphaned-heaps-have-an-owner](orphaned-heaps-have-an-owner.md), [replacing-the-guardian](replacing-the-guardian.md), [siblings-share-a-window](siblings-share-a-window.md), [reproducers-that-did-not-show](reproducers-that-did-not-show.md), [lenders-that-are-expected-back](lenders-that-are-expected-back.md), [a-count-for-each-writer](a-count-for-each-writer.md), [a-hard-limit-on-addresses](a-hard-limit-on-addresses.md), [crash-reporters-keep-their-buffers](crash-reporters-keep-their-buffers.md), [forecasts-that-hold](forecasts-that-hold.md), [qsort-of-wide-rows](qsort-of-wide-rows.md), [tests-have-tls](tests-have-tls.md), [reruns-count-only-answers](reruns-count-only-answers.md), [risks-count-lost-hosts](risks-count-lost-hosts.md), [store-racks-stay-apart](store-racks-stay-apart.md), [store-waits-count-bytes](store-waits-count-bytes.md), [lender-write-storms](lender-write-storms.md), [dormant-steps](dormant-steps.md), [the-first-process-steps-down](the-first-process-steps-down.md), [every-verdict-expires](every-verdict-expires.md), [thrashing-is-measured](thrashing-is-measured.md), [nans-follow-the-stock-loop](nans-follow-the-stock-loop.md), [kernels-that-crash-in-a-move](kernels-that-crash-in-a-move.md) |
| speed in 0.6.0 | [night-with-tls](night-with-tls.md) first; [night-on-163-machines](night-on-163-machines.md), [tls-records](tls-records.md), [lender-processor-time](lender-processor-time.md), [sections-stragglers](sections-stragglers.md), [sections-depth-by-waits](sections-depth-by-waits.md), [sweeps-in-the-night](sweeps-in-the-night.md), [programs-that-got-slower](programs-that-got-slower.md), [what-page-faults-would-cost](what-page-faults-would-cost.md), [paging-what-got-slower](paging-what-got-slower.md), [paging-sweeps-on-trial](paging-sweeps-on-trial.md), [paging-without-huge-pages](paging-without-huge-pages.md) |
| many jobs at once | `fleet-*`, [scale-to-the-target](scale-to-the-target.md), [scale-the-real-size](scale-the-real-size.md), [scale-questions-for-separate-machines](scale-questions-for-separate-machines.md), [scale-sixteen-threads](scale-sixteen-threads.md) |
