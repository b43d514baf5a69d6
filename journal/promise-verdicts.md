# The latest verdicts on the promises

The numbers are those of [the list](../tests/promises/README.md). These are tests from outside, which had no part in the fixes. *Held* means only that the runs named did not break it.
A name with hyphens is that of a bug; [the journal of bugs](bugs.md) says what became of each. Rows 6, 7 and 9 concern speed. Where a row comes twice, the first is the newer.

## Under faults, at ee383114

- **C:** an outside checker, seeds 31701 to 31703, the last in part: 155 clusters, 709 faults and 26,237 answers. Two of its scenarios could not run, as they no longer find the agent.
- **O:** a second one, with a tree of processes, and with killed and paused agents, gatekeepers and guardians: 38 records, 844 faults and 14,705 reads.

No read returned wrong bytes. Of the 163 rows, 70 were not judged.

| # | Verdict | Evidence |
|---|---|---|
| 1 | **Broken** | orphan-cut-off-from-etcd-loses-its-heap, suspended-job-without-its-agent-loses-its-heap |
| 2 | Held | C, O: no read had a wrong byte |
| 3 | Held | C (tuned, untuned, random plans), O tuned; four long sorts gave no answer |
| 4 | **Broken** | child-misses-lenders-that-joined-during-a-cut: 69 with copies in reach |
| 5 | Held | C `full*`, O `full` and `hog` |
| 10 | **Broken** | child-misses-lenders-that-joined-during-a-cut (O 114: one crash failed a sync). C's `family` 31702 got ENOMEM in a nearly full cluster, which looks like the documented cost of a child's sync |
| 11 | Held | C `sync-*`; O found sampled synced words on two hosts |
| 12 | Held | every status of C and O |
| 13 | Held | C `stalled-repair-*`; the answers only, not the waiting |
| 14 | Held | C `apart-while-suspended`, `stalled-repair-*`; O |
| 15 | Held | C, O: no read had a wrong byte |
| 16 | Held | C: the answers, with every kind of section in use |
| 17 | Held | C, O: no read had a wrong byte |
| 18 | Held | C; T: 69 also with the agent and gatekeeper stopped |
| 19 | Held | C `full*`, O `full` and `hog` |
| 20 | Held | C `room-after-restarts`, `full-lose-each` |
| 21 | Held | C `full*`, O `full` and `hog` |
| 22 | **Broken** | dead-agent-leaks-a-local-childs-copy, paused-guardian-gets-a-step-refused |
| 23 | **Broken** | orphan-cut-off-from-etcd-loses-its-heap |
| 24 | Held | C, O: emptied etcd; T: also beside a suspended job |
| 25 | **Broken** | suspended-job-without-its-agent-loses-its-heap |
| 26 | Held | C `long-absences`; O and T beyond a grace of 4 s |
| 27 | **Broken** | killed-suspended-job-with-a-child-never-ends |
| 28 | **Broken** | numpy's `_core`: 205 MiB in 192 (known). Held in C |
| 29 | Held | C `no-data-moves` |
| 30 | Held | C `slow-links` |
| 31 | Held | C `operators-and-strangers` |
| 32 | Held | C, O; but O 205 showed bytes at risk while syncs passed (unlisted lenders, emptied etcd; seen before by t-faults) |
| 34 | **Broken** | job-misses-lenders-that-joined-during-a-cut |
| 35 | Held | C, O, T: SIGTERM, resizes and rolling restarts under load |
| 37 | Held | C `reservation-*`; O and T beside a job that takes all (but see 27) |
| 38 | **Broken** | waiting-job-dies-with-its-agent |
| 39 | Held | C `queue-and-quota`, `family-quota`; T after two agents' deaths |
| 40 | **Broken** | killed-suspended-job-with-a-child-never-ends |
| 42 | Held | C; for 45 only the data |
| 43 | Held | C; for 45 only the data |
| 44 | **Broken** | child-misses-lenders-that-joined-during-a-cut |
| 45 | Held | C; for 45 only the data |
| 46 | Held | C, O: no read had a wrong byte |
| 47 | Held | C; for 45 only the data |
| 48 | **Broken** | pipelines-child-is-killed-at-random |
| 49 | **Broken** | qsort-of-wide-rows-crawls; C `sorts-and-appends` 3 of 3, `sort-with-nans` 1 of 2, on crowded cores |
| 50 | Held | C; for 45 only the data |
| 51 | Held | 83 of 83 sampled clang options built, tuned and ran far with the stock answer (35 more fail with stock clang). The known open exceptions were not rerun |
| 56 | Held | C; for 45 only the data |
| 58 | **Broken** | that `_core` run's log has no word of the excess (once; no reproducer). Losses and thrashing were reported |
| 66 | Held | C `apart-while-suspended`, `stalled-repair-*`; O |
| 68 | Held | C `long-absences`; O and T beyond a grace of 4 s |
| 69 | Held | C `copies-stay-apart`, `two-lenders` |
| 70 | Held | C: the answers, with every kind of section in use |
| 76 | Held | C: the answers, with every kind of section in use |
| 77 | Held | C, O: no read had a wrong byte |
| 78 | Held | C: the answers, with every kind of section in use |
| 79 | Held | C: the answers, with every kind of section in use |
| 81 | Held | T: live, suspended and orphaned jobs replaced |
| 82 | **Broken** | killed-gatekeeper-ends-the-job |
| 84 | **Broken** | Under repeated agent kills, 10 jobs that exited with 0 had status null. Held with one kill, and in O. No reproducer |
| 88 | Held | tests/kubernetes/check: real API server; non-root, no capabilities, read-only root, a fork and a lender's death. No real cluster |
| 91 | Held | C `rejected-lender-has-last-copy`, 2 of 2 |
| 94 | Held | C: the answers, with every kind of section in use |
| 95 | **Broken** | dead-agent-leaks-a-local-childs-copy, local-childs-syncs-fail-for-good, rescued-childs-syncs-fail-for-good |
| 99 | Held | rerun took 0.6 s, and 2.3 s beside a stopped job; 40 MB of code went from 45 to 6 MB resident; tuned numpy matched the wheel in 114 of 114 digests |
| 100 | Held | C `faults-overlap*`, O |
| 101 | Held | A stale lender without spare room was refreshed during a suspension, and then served the latest data alone |
| 102 | Held | C: the answers, with every kind of section in use |
| 104 | Held | for the values only: five text functions matched. The replacement itself is withdrawn ("pyarrow is left as it is"), so the row is stale |
| 105 | **Broken** | rescued-child-dies-alone-with-its-guardian (output missing, status 0), killed-gatekeeper-ends-the-job |
| 106 | Held | O: kills with no sync before them lost nothing |
| 107 | **Broken** | dead-agent-leaks-a-local-childs-copy, local-childs-syncs-fail-for-good, rescued-childs-syncs-fail-for-good |
| 108 | Held | O: syncs after four threads' writes |
| 109 | Held | C `apart-while-suspended`, `stalled-repair-*`; O |
| 110 | Held | C `host-lost` |
| 111 | Held | C `child-after-loss`, 2 of 2 |
| 112 | **Broken** | orphan-cut-off-from-etcd-loses-its-heap, suspended-job-without-its-agent-loses-its-heap, job-misses-lenders-that-joined-during-a-cut, waiting-job-dies-with-its-agent |
| 113 | Held | T `forget`: freed at once, then 69 |
| 116 | **Broken** | job-misses-lenders-that-joined-during-a-cut |
| 117 | **Broken** | job-misses-lenders-that-joined-during-a-cut |
| 118 | Held | C, O, T: SIGTERM, resizes and rolling restarts under load |
| 119 | Held | C, O, T: SIGTERM, resizes and rolling restarts under load |
| 124 | **Broken** | killed-suspended-job-with-a-child-never-ends |
| 126 | Held | T `forget`: freed at once, then 69 |
| 127 | **Broken** | waiting-job-dies-with-its-agent |
| 128 | **Broken** | paused-guardian-gets-a-step-refused |
| 129 | Held | C `queue-and-quota`, `family-quota`; T after two agents' deaths |
| 136 | **Broken** | dead-agent-leaks-a-local-childs-copy, paused-guardian-gets-a-step-refused |
| 137 | **Broken** | pipelines-child-is-killed-at-random |
| 138 | Held | O: children of killed, exited and replaced parents read right |
| 140 | Held | O `local`: children under `ulimit -n 512` read right |
| 151 | Held | in part: 64 slow direct reads from FUSE under eviction were right; far huge pages went from 20 MiB to 0 at `io_uring_setup`. This kernel has no NFS, so the reference test was not exercised; no hang was attempted |
| 154 | **Broken** | the budget: `_core` peaked at 205 MiB in 192 (known), and it was stopped in its last collections. All ten parts' outcomes were the same, with a lender killed; nine passed whole |
| 157 | Held | One read request gave data on its own heap's connection, and only zeros and an error on another job's or heap's |

## Under faults, at 0e2a4fd6

- **C:** an outside checker, seeds 44101 to 44105: 185 clusters, 1,220 faults, 57,814 answers and 3,470 syncs. 171 clusters held. Ten met two known bugs; in four a child's sync failed, which looked like two others.
- **O:** a second one, with a tree of steps, workers and `exec` against a model, under overlapping faults: 22 seeds.
- **L:** loops of `fork`, exit and `exec` under suspensions and outages.

No read returned wrong bytes.

| Row | Verdict and evidence |
|---|---|
| 1, 11 | **Broken**: sync-succeeds-for-a-heap-that-is-gone; 1 also unlisted-lender-makes-one-crash-fatal. Otherwise held: C (`child-syncs-alone` and `worker-syncs-after-loss` now hold), O's scans and failed syncs |
| 2, 15, 17, 44, 46, 77, 105 | Held: C, O |
| 3, 16, 45, 47, 70 | Held: C |
| 4 | Held: C, O |
| 5, 19, 21 | Held: C, O `full` |
| 10, 20, 117 | **Broken**: unlisted-lender-makes-one-crash-fatal. Otherwise held: C, O, P |
| 12 | Held: every status of C |
| 14, 66 | **Broken**: unlisted-lender-makes-one-crash-fatal, and the known `apart-while-suspended`. Otherwise held: C, O, P |
| 18, 69, 118 | **Broken**: restart-ends-a-forked-job-before-its-timeout; 18 arguably outage-is-reported-as-a-full-cluster. Otherwise held: C, O |
| 22, 128, 136 | **Broken**: ended-step-still-counts-against-the-quota; 22 also the known `child-after-loss` |
| 23-26, 33, 35 | Held: C, O |
| 27 | Held: C, O, but for one heap that stayed after an outage of etcd |
| 28, 29, 32, 34, 37-40, 49, 81, 91, 100, 110, 112 | Held: C. 32 raised a false alarm in O |
| 56, 109, 116 | Held: O |
| 68, 126 | Held: one scripted run |
| 95, 107 | **Broken**: childs-syncs-fail-for-good-after-its-parents-exit. 107 otherwise held: O `failsync` (49 EIOs, then all read back) |
| 111 | **Broken**, known: C |
| 113 | **Broken** for a sync: sync-succeeds-for-a-heap-that-is-gone. Reads ended with 69 every time |
| 138 | The data held: O, L |
| All others | Not judged |

## Tools and security, at 0e2a4fd6

Mostly one run each.

| # | Verdict | What was run |
|---|---|---|
| 43 | **Broken** | stats-to-stdout-destroys-the-jobs-output |
| 118, 1 | **Broken** | rollout-with-a-changed-secret-passes-ready |
| 35, 67 | **Broken** under the unit's limit | systemd-kills-a-lender-that-has-the-last-copy (systemd's signals were imitated) |
| 130 | **Broken** | program-tuned-by-the-last-release-is-not-refused. Old untuned programs and old tuned libraries with sorts were right |
| 54 | **Broken** during a tuning | library-cannot-be-loaded-while-it-is-tuned. Otherwise held: a tuned library needs only libc, and is right without `farside run` |
| 55 | Held as worded | A plan survived another function's edit, and was refused for its own; after SIGKILL the next tuning put the library back. But tuning-undoes-a-librarys-rebuild |
| 163 | **Broken** (minor) | tuning-opens-a-private-library-to-all |
| Upgrade, 64 | Held | 0.3.0 to this by CHANGELOG.md. Odd quotas (Unicode, `\`, `/`, CR, 300 characters, 0, 900 PiB, removed) and 4,501 quotas were listed the same, and were enforced; old history was listed; a dead old job and lender could be cleared; an old queued job ended with 78. Each side names both protocols |
| Certificates, 23 | Held | A new authority in place beside a writing, a queued, a script's and a dead job, then a rolling restart by `/ready`. Steps, `exec`, `cancel` and the queue were right |
| Files | Held, but for a BOM | Secret and PEM files with CRLF, trailing spaces or no last newline work. A BOM, UTF-16, or a cluster.env with CRLF is refused (75 or 78), with messages that do not name the cause. `FARSIDE_TLS` with CR, a space or quotes is refused, never taken as off |
| 39, 129, 81 | Held | A quota bound `exec`, four parallel steps and steps after killed ones; eight racing jobs never overlapped; a lowered quota left the running job; a refused rerun and another owner's left it too |
| 24, 119 | Held | `etcdctl snapshot save` and `restore` beside two jobs: a cancelled drain stayed cancelled, a later resize and lender stayed |
| 33, 61 | Held | 905 MiB captured in a network namespace through writes, forks, a repair, a drain and a stopped job's repair: no marked word under TLS (13,929 without), and never the secret. Nor in trace logs, metrics, `--stats` or etcd's files |
| 162, 63 | Held in part | Six kinds of child: neither the cluster's key nor etcd's in memory, none of the first process's sockets; a local step has no userfaultfd. The token's check was not tried |
| 107 | Held | `EIO` with two of three lenders paused, `ENOMEM` in a full cluster, as first process and as a step; then 0, and right data. 0 outside a job |
| 115 | Held | Four threads raced on 400,000 cells (tuned; random plan). The sum was the same with each lender paused in turn |
| 117 | Held | A lender cut from etcd kept its 74 MiB and got nothing of a new job; `status` and `doctor` named it |
| 93 | Held | A crash as, and under, the first process of a pid namespace: 0 used after 2 s |
| 97 | Held | `cancel` ended a `setsid` orphan, a far and a local step, all ignoring SIGTERM |
| 139 | Held | The first process exited with 7; its far child was right later, and the job was listed until then |
| 140 | Held | Static, `unshare -n`, `-p`, another user, `ulimit -n 200`, `env -i`: the same answer. Go and 255 children not tried |
| 74, 57 | Held in part | Three rounding modes set inside a tuned loop: the same bits, flags and `errno` as stock. Constructors not tried |
| 103, 71 | Held in part | `qsort` of 200,000 strings with ties, tuned and under a random plan: the stock order |
| 135 | Held in part | Four allocators preloaded, stock and tuned: right, and far. Linking and their own interfaces not tried |
| 136 | Held | 200 MiB, again and again in nine block sizes: a peak of 266 MiB. With jemalloc 100 MiB grew past 384 and was refused |
| 144 | Held | With descriptor 2 reopened as a data file, a refusal went to the first standard error |
| 147, 149 | Held | Trained on 1e6 rows, right on 1 to 12e6, with an untrained loop. Two libraries tuned apart, one twice; the same exports (TLS, ifunc, alias, protected); `LD_PRELOAD` still replaces |
| 150 | Held in part | A child that a handler forked, by a timer 8 ms into a tuned scatter, gave the stock sum |
| 72 | Answers held | Shared and private file mappings beside an evicted heap were right. The job reached 109 MiB of 80, and said so; the file was mapped twice |
| 152 | Held in part | `explain` listed the loops; `report` worked on a running and a killed job, and escapes names |
| 156, 158 | Held in part | The default is 127.0.0.1:7400. 300 silent connections: none kept by an agent, 64 by a metrics port |
| 41, 123 | Held in part | promtool accepts the 13 rules, and parses metrics with `"` and `\` in labels; a step's single copy makes `/health` warn |
| 12, 110 | **Broken** by an unseen character | invisible-character-splits-a-rack. Held for equal names: 29 jobs survived their rack |
| 90, 128 | **Broken** across `exec` | exec-forgets-the-jobs-peak. For numpy, a forked pool and two scripts, rehearse's figure sufficed under a quota, and equalled `PEAK FAR` (84). Large local children failed it. Python's line not tried |
| 59 | Held in part | A differing `--compare` file was reported, and the job called not repeatable |
| 65 | Held in part | make-config's three members on loopback (with etcd's check of peers' addresses off): a job was right through each one's pause and one's death. paused-etcd-leader-fails-commands. Packages and Slurm not tried |
| 68 | Held | Three dead jobs, grace 6 s: 12 s without etcd did not count; later only the largest lost its heap |
| 73, 126 | Held | A refusal named the silent job; `--forget` took it, not the live one of that name, within a second |
| 155, 60 | Held | gdb said "Cannot access", then the true value after `farside_fetch`; the core had that page, and refused others |
| 62 | Held in part | Unsigned exit, cancel, drain and resize entries were ignored. A quota written by hand as `2TiB` is ignored without a word |
| 146 | Held | Float sums and scatters at -O3 -march=native: the stock bits in six runs, with three budgets and three `--without` |
| 145 | Held in part | A tuned recursion 6,000 deep on a stack of 256 KiB |
| 148 | Held in part | A loop that leaves early touched the same 401 pages of a `volatile` array as stock. A larger run thrashed past the limit of 25 s |
| 74 | Held | Constructors in a link with and without `-flto`, by lld: the stock order and bits, also tuned |
| 75 | Held in part | A library's bare `mmap` was far, and its bare exit kept a forked child's output. Handlers not tried |
| 142 | Weakly held | A thread that would write to a closed pipe 100 ms after `exit`, beside a busy child, printed nothing |
| 143 | Held in part | `closefrom(3)`, and 2,000 `mmap`, `mprotect`, `munmap` under a 200 µs timer: no failure |
| 137 | Held in part | `make -j2`, and `spawn`, `forkserver` and `fork` pools gave the local answers |
| 34 | **Broken** with a wrong secret | forget-with-a-wrong-secret-unlists-a-living-lender |
| 130, second half | Held | A prefix of 0.3.0 was overwritten with this build under a running and a queued script: steps and `exec` were right |
| 40 | Held | Five kinds of child that ignore SIGTERM were dead when `cancel` returned; a stopped job ran its handler |
| 153, 87 | Held in part | The user's `sitecustomize` ran after a folder with no tuned package; a folder with the user's own hook was refused, untouched |
| 41 | Held | A real Prometheus with the rules (less their `for`): none in health; eight alerts fired for a full cluster, losses, a debt and restarts |
| 98, 106 | Held | 82 MiB of repeating text were repaired with 2 MiB on the wire. A job that never synced was right after a crash and a pause, in 0.5 s |
| 64 (plans) | Held | 38 plans with three fields changed: 17 refused with a message, 21 right. Profiles not tried |
| etcd's TLS | Held | With an authority set, even an empty file, a plain etcd is refused. `make-config` still writes `https://::1:2379` |
| 41 (`/ready`) | **Broken** | lender-is-ready-before-etcd-has-caught-up |
| 48 | **Broken** (minor) | script-sees-another-name-for-itself. Otherwise scripts with a BOM, spaces or no `#!` ran as stock; CRLF fails in both |
| 135 | Held for jemalloc | Linked shared and static, and tuned: `mallocx`, `rallocx`, arenas' purge and reset gave the stock sum, on far memory |
| 90, 82, 152 | Held | The warning named `th.py:4`, and `--max-thrashing` gave 71. `tune` said why it left a `-ffast-math` file |
| 92 | Held | The job and `status` named a lender of 5 MiB/s, which ended empty |
| Sizes | Held | 13 spellings: each was read rightly or refused |
| 1, 2, 33-35, 105, 118 | Held under load | z.py, six clusters of 150 s, 242 random steps: new authorities, a secret file changed and put back, TLS switched, kills, pauses, drains, SIGTERM, resizes, suspensions, an emptied etcd. All 18 self-checking jobs and 468 tuned steps were right |

## The operator's side, shortly before 0e2a4fd6

| # | Verdict | How it was checked |
|---|---|---|
| 23 | **Broken** | job-that-wakes-without-etcd-cannot-find-its-heap |
| 64 | Held in part | A proxy changed a lender's version: `status` names both versions. Profiles and plans not tried |
| 65 | Not checked | Only etcd with client certificates, made like make-config's |
| 66 | **Broken** | new-authority-stops-a-suspended-jobs-repair |
| 67 | Held | Two lenders with data: SIGINT and a second SIGTERM stop at once, one SIGTERM at the timeout; status 1 each time |
| 68 | Held in part | Grace 8 s: two dead jobs kept their heaps until new jobs needed them, and lost them one at a time; a suspended one kept its heap. "Largest" and time without etcd not tried |
| 73 | Held | A dead and a live job of one name; `cancel` and `--forget` each took the right one |
| 80 | Held in part | A seventh, new lender got 26 of a job's 196 MiB. Partners not counted |
| 81 | **Broken** | long-name-replaces-another-job |
| 82 | **Broken** | reservation-refused-for-good-during-a-restart |
| 88 | Not checked | But see 118 for the manifest's probe |
| 89 | Held | Five jobs made 15 revisions of etcd; beside a dead lender the others used about 1% of a core each |
| 118 | **Broken** for the manifest | rollout-goes-on-past-lenders-that-never-joined |
| 126 | Held | `--forget` freed within 0.5 s; a refusal named the silent job |
| 130 | Held in part | The executable and runtime were replaced by junk, and the secret file removed, under a running and a queued script: steps and `exec` were right. No earlier release tried |
| 156 | Held in part | Changing any byte of the nonce fails the handshake. The default address and the binding to an id: only by reading |
| 158 | Held in part | 5,000 silent connections: 4,096 kept, 15 MiB under TLS, none after 33 s. 120 at a job's metrics port left its agent with 79 descriptors. The agent's own port not tried |
| 161 | Held in part | A proxy that clears the TLS flag breaks the connection. Forward secrecy not tried |
| 61, 162 | Held in part | Secret sought as text, derived key and JSON: in no forked child after `setuid`, no job's core (5 kinds of job, with and without TLS), no trace log, no file of etcd |
| 163 | Held by reading, for the package | postinst starts nothing |
