# Checking silent lenders and refreshed copies from outside

**The problem.** [Patches only for the dead](store-patches.md#only-for-the-dead) and the caretakers' refresh had been tested only with lenders inside a test's process. So the C++ checker, which is not part of this project, got six scenarios.
[The verdicts](promise-runs.md) are runs AT to BA.

| Scenario, under load | At 168598a5, untuned | Now |
|---|---|---|
| A lender is silent, and both ends of its stalled repair die | Data was lost, twice in two | Held four times in five; see below |
| A firewall makes a copy stale and the patch dies. The jobs sleep until the status is clean, and the source dies | No repair in 90 s, twice in two | Held |
| The same, but the jobs wake for moments during a slow refresh | Not run | Held |
| Blocks are freed beside patches. The jobs sleep, the source dies, and the patches' lender is told to drain | Not run | Held. That a patch was dropped was not observed |
| A death, a drain and a pause, while no lender reaches another | Not run | Held |
| One lender of eight is slow | Not run | Held; named after 7 to 9 s in the three runs that were read |

**Can dropping a released slab's patch drop live data?** Not by reading. A job frees without a floor only an id that it has given up: a withdrawn reservation takes a new one, and a heap's number is reused only if it never called a lender.

## What failed

- **The first scenario was wrong.** With seed 52202 a job ended with status 69. It had carried 24 MiB round the stalled link in under two seconds, so those repairs were complete, and the scenario then killed both copies.
  Its replacement also stalls what the job carries; the load, the times and the demand are the same. It held with that seed and three others, and still loses data at 168598a5. Nobody else has read that change.
- **`few-partners`, with seed 51303008,** saw no repair in two minutes, with over ten runnable threads for each core. All lenders and etcd fell silent at once, though etcd logged no trouble. All are behind one thread of the checker's proxy,
  so that probably jammed. It is not proven, and Farside's own redialling may have kept it jammed. The seed was not run again.
- **Two old reproducers:** [a pool of workers](bugs/far-workers-thrash-in-a-small-budget.md), and once [a rehearsal of numpy](bugs/rehearse-fails-on-plain-numpy.md).
