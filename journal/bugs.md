# Bugs

A test from outside reproduced 97 bugs at 7f4d0a7. Each has a page in [bugs/](bugs): how it showed, its cause, its fix, its test, its cost, and who has tried to break it.
A star marks one that is mended only in part. See also [what is open](../tests/bugs/README.md), [what the fixes cost](cost-of-the-fixes.md), [the long checks](long-checks.md),
[the tests that were changed](changed-tests.md) or [eased](eased-tests.md), and [earlier bugs](bugs-before-7f4d0a7.md).

The work that followed 7f4d0a7 and failed its checks is in the history as f562073, without effect. Pages name it where they took a fix from it.

## Found at b145d9d3, and since

Mended, wholly or in part:

- [A Go program behind a wrapper script lost its far memory](bugs/go-program-behind-a-wrapper-script-is-local.md)
- [A PHP script with 400 MiB of strings took 45 times as long in a budget of 300 MiB](bugs/phps-allocator-thrashes-on-its-chunk-headers.md)
- [A `MAP_FIXED` that a full cluster refused a forked child left zeros behind](bugs/refused-mapping-zeroes-a-childs-bytes.md)
- [A `prlimit` just after a spawn ended the job](bugs/prlimit-after-a-spawn-ends-the-job.md)
- [A `qsort` of wide rows that were in order waited for every few pages](bugs/qsort-of-ordered-rows-waits-for-every-few-pages.md)
- [A background thread gave the runtime its priority](bugs/low-priority-thread-gives-the-runtime-its-priority.md)
- [A child that grew after all keys of threads were taken ended the job](bugs/worker-without-a-free-key-ends-the-job.md)
- [A child that sweeps its parent's heap can pass the budget for a moment](bugs/reading-child-passes-the-budget.md)
- [A cluster that was sized by the rule refused its job's reservation](bugs/sized-cluster-refuses-a-reservation.md)
- [A container that ended with `unshare` left its memory](bugs/container-that-ends-with-unshare-leaves-its-memory.md)
- [A container's first process was shown a child that `kill` then denied](bugs/containers-job-cannot-kill-a-listed-child.md)
- [A crash reporter took away all of a tuned job's buffers](bugs/crash-reporter-takes-all-buffers.md)
- [A crashed witness was kept for its lease, although its host had a new lender](bugs/crashed-witness-outlasts-its-successor-on-the-same-host.md)
- [A daemon with threads stayed local after `setuid`](bugs/daemon-with-threads-stays-local-after-setuid.md)
- [A dead job that no command listed filled its owner's quota](bugs/unlisted-dead-job-fills-its-owners-quota.md)
- [A dead job's rerun waited for the end of a rolling restart](bugs/rerun-waits-out-a-rolling-restart.md)
- [A drain that had room, but was slow, raised an alert](bugs/slow-drain-raises-an-alert.md)
- [A failed `setns` made the job's own program step down](bugs/failed-setns-makes-the-program-step-down.md)
- [A folder of tuned packages was up to date for good after one failed training](bugs/failed-training-is-stamped-as-current.md)
- [A forecast counts only one worker's mapped input](bugs/forecast-counts-one-workers-mapped-input.md)
- [A forgotten job ran beside its rerun while etcd was down](bugs/forgotten-job-runs-beside-its-rerun-without-etcd.md)
- [A forked child's runtime overwrote the stacks of its parent's other threads](bugs/runtime-thread-overwrites-an-inherited-stack.md)
- [A forked child's sync failed while a slow repair was moving](bugs/childs-sync-fails-during-a-slow-repair.md)
- [A forked child's sync fails during a moving repair, if its target has had the slabs before](bugs/childs-sync-fails-at-a-second-repair-to-one-lender.md)
- [A forked worker whose parent has exited all but stops beside one paused lender](bugs/orphaned-worker-stalls-beside-a-paused-lender.md)
- [A handler that passed for a crash reporter handed on to code that saved old values](bugs/reporter-hands-on-to-a-handler-that-saves-old-values.md)
- [A healthy lender is named slow during a repair](bugs/source-of-a-repair-is-named-slow.md)
- [A job could crash a supported kernel](bugs/old-kernels-can-crash-in-a-move.md)
- [A job ended if its children's snapshot took over two minutes to become local](bugs/slow-rescue-ends-the-job.md)
- [A job in the queue ended with 78 while a rack rebooted](bugs/queued-job-ends-with-78-during-a-reboot.md)
- [A job on a congested link was ended as unreachable, seconds after its data had moved](bugs/job-on-a-congested-link-is-ended-as-unreachable.md)
- [A job that has missed a rolling restart stands still in the next outage of etcd](bugs/job-stands-still-after-a-rolling-restart-that-it-has-missed.md)
- [A job that lost etcd and its lenders while it computed never ended](bugs/cut-off-job-outwaits-its-timeout-for-ever.md)
- [A job that started as etcd returned was refused memory](bugs/job-is-refused-memory-as-etcd-returns.md)
- [A job that started its threads anew for each batch was never seen to thrash](bugs/new-threads-hide-thrashing.md)
- [A job that was cut off from etcd moved all its witnesses into one rack](bugs/cut-off-jobs-witnesses-shrink-to-one-rack.md)
- [A job that was killed during a static step kept its quota for ever](bugs/dead-job-with-a-static-step-keeps-its-quota-for-ever.md)
- [A job that woke in an outage of etcd was ended, although its data was safe](bugs/woken-job-is-ended-in-an-outage-of-etcd.md)
- [A job whose lenders had been replaced stood still without etcd](bugs/job-stands-still-once-its-lenders-were-replaced.md)
- [A job with a pool of workers fails its rehearsal, and gets no forecast](bugs/rehearsal-of-a-pool-gives-no-forecast.md)
- [A job without a reservation that began during a restart of several lenders was refused at once](bugs/new-job-is-refused-while-lenders-restart.md)
- [A job's core dump held the keys of its TLS connections](bugs/tls-keys-in-core-dumps.md)
- [A job's writes waited for ever when all lenders were restarted during a repair](bugs/write-waits-for-ever-when-all-lenders-stop-during-a-repair.md)
- [A late start took a step's closed standard descriptors](bugs/late-start-takes-a-closed-standard-descriptor.md)
- [A lender in a container lost a `SIGTERM` that came before it had joined](bugs/starting-lender-misses-sigterm.md)
- [A lender that was resumed from a snapshot was believed](bugs/lender-resumed-from-a-snapshot-is-believed.md)
- [A linked library's `closefrom` and `daemon` were skipped](bugs/linked-wrappers-of-closefrom-and-daemon-are-skipped.md)
- [A local step with threads aborted if a timer fired while it changed its user](bugs/change-of-user-aborts-under-a-timer.md)
- [A long sweep never left page faults, and was never recorded there](bugs/long-sweep-never-leaves-page-faults.md)
- [A loop over the last global array made the `sbrk` heap local](bugs/last-global-array-keeps-the-break-local.md)
- [A parent's changes stayed local after the room had returned](bugs/changes-stay-local-after-the-room-has-returned.md)
- [A parent's store ended the job in a full cluster, once its child had synced](bugs/synced-snapshot-without-room-ends-the-job.md)
- [A plan decides whether a forked worker's sync is refused](bugs/workers-sync-is-refused-because-of-a-plan.md)
- [A pool that looks things up in its parent's table took 25 times as long](bugs/idle-parent-keeps-its-readers-windows-small.md)
- [A pool's rehearsal that never paged forecast a job that did](bugs/forecast-of-a-pool-that-never-paged.md)
- [A program that called `dlopen` was refused, although it did not use `$ORIGIN`](bugs/dlopen-without-origin-is-refused.md)
- [A program that counted its threads found the runtime's](bugs/rust-program-loses-its-time-zone.md)
- [A program that named `sbrk`'s memory by 32-bit offsets from its data died of SIGSEGV](bugs/break-is-not-beside-the-data.md)
- [A program that was tuned into another folder loaded other libraries](bugs/tuned-program-in-another-folder-loads-another-library.md)
- [A program that was tuned into its install folder needed the build folder](bugs/tuned-program-needs-the-build-folder.md)
- [A program with "san" in a name ran locally](bugs/wrapped-program-with-san-in-a-name-is-local.md)
- [A rack's loss that `status` called survivable stopped writes for good](bugs/survivable-loss-stops-writes.md)
- [A recursion through a stream's own buffer overflowed its stack once tuned](bugs/recursion-through-a-stream-overflows.md)
- [A repair goes on after its lender has returned](bugs/repair-goes-on-after-its-lender-has-returned.md)
- [A rerun never ended a running job whose agent was stopped](bugs/rerun-never-ends-a-running-job-whose-agent-is-stopped.md)
- [A rerun that waited for a suspended job held up the whole queue](bugs/stuck-rerun-holds-up-every-owners-queue.md)
- [A rerun waited for ever because of lenders that had left in good order](bugs/rerun-waits-for-ever-for-retired-witnesses.md)
- [A restore of etcd from before a rolling restart enlarged running jobs' holds](bugs/restored-backup-enlarges-reservations.md)
- [A rolling restart froze an allocation that could never fit](bugs/rolling-restart-freezes-a-hopeless-allocation.md)
- [A running job gave up parting its copies for good](bugs/parting-is-given-up-for-good.md)
- [A setgid step gained no privilege, and nothing said so](bugs/setgid-step-silently-gains-no-privilege.md)
- [A sleeping reader made its parent page a table that fits](bugs/sleeping-reader-makes-its-parents-table-page.md)
- [A slow Python job blames the line at which another thread sleeps](bugs/slow-line-is-a-sleeping-threads.md)
- [A small `RUST_MIN_STACK` killed the job's agent](bugs/rust-min-stack-kills-the-agent.md)
- [A step or worker that began during a restart of several lenders was refused at once](bugs/new-step-is-refused-while-lenders-restart.md)
- [A step whose sanitizer was preloaded was refused](bugs/step-with-a-preloaded-sanitizer-is-refused.md)
- [A step's mapping with `MAP_32BIT` escaped the budget](bugs/steps-low-mapping-escapes-the-budget.md)
- [A stopping lender left with the last good copy, beside one from a snapshot](bugs/stopping-lender-counts-on-a-resumed-copy.md)
- [A suspended job that had been forgotten blocked every rerun](bugs/forgotten-suspended-job-blocks-every-rerun.md)
- [A suspended job's finding kept a sound lender out of use for good](bugs/suspended-job-keeps-a-lender-slow-for-good.md)
- [A suspended profiler was killed, though it waited for nothing](bugs/suspended-profiler-is-killed.md)
- [A test of reruns hung, as its new lenders had heard of the dead job](bugs/late-gatekeeper-introduces-a-dead-job.md)
- [A tuned group-by sweeps a wide table once for each of its columns](bugs/tuned-group-by-sweeps-once-for-each-column.md)
- [A tuned loop keeps its buffers after `farside budget` has lowered the budget](bugs/lowered-budget-leaves-a-tuned-loop-its-buffers.md)
- [A tuned loop that read into a far record by `sscanf` was slower than an untuned one](bugs/sscanf-into-a-far-record-crawls.md)
- [A tuned loop that reads `in >> key >> comma >> value` waits for the lenders at every row](bugs/tuned-csv-loops-are-not-foreseen.md)
- [A tuned stable sort gave another order if its comparator read beyond an element](bugs/tuned-stable-sort-differs-with-full-text-fields.md)
- [A wide read of a job's own `status` crashed it](bugs/wide-read-of-own-status-crashes.md)
- [After `farside budget` has lowered a budget, forked children use half of the old one, unannounced](bugs/lowered-budget-is-ignored-by-forked-children.md)
- [After `farside budget` has lowered a budget, small blocks take the job far over it](bugs/lowered-budget-is-exceeded-by-small-blocks.md)
- [After `farside status`, a rerun ran beside a job that was cut off](bugs/status-unlists-a-cut-off-job-so-two-runs-publish.md)
- [After a finished restart, a new step took one stopped lender for several](bugs/new-step-takes-one-stopped-lender-for-several.md)
- [After a reboot, a rerun waited for ever on the very machine](bugs/rerun-waits-for-ever-after-its-machine-has-rebooted.md)
- [After a restart of all lenders the turns stopped at the second successor](bugs/lenders-turns-stop-after-two-successors.md)
- [After a restore of etcd, lenders that had left in good order counted as lost hosts](bugs/restored-backup-puts-safe-data-in-doubt.md)
- [After a restore of etcd, the rerun of a job that had ended waited for an operator](bugs/restored-backup-blocks-the-rerun-of-an-ended-job.md)
- [After etcd had lost its data, a rerun ran beside a job that was cut off](bugs/emptied-etcd-takes-cut-off-witnesses-for-retired.md)
- [After pauses, caretakers piled a suspended job's copies on the same lenders](bugs/caretakers-pile-copies-on-the-same-lenders.md)
- [After several lenders were restarted together, a job that had fitted waited in the queue](bugs/restart-of-several-lenders-keeps-the-queue-waiting.md)
- [After the disk had once been full, no run with `--learn-from` started](bugs/full-disk-stops-every-learning-run.md)
- [Among three lenders, a slow one is never named or left](bugs/slow-lender-is-never-left-among-three.md)
- [An allocation gave up on restarting lenders before their `--stop-timeout`](bugs/allocation-gives-up-before-the-stop-timeout.md)
- [An allocation that waited for the lenders' restart was refused in the middle of their turns](bugs/allocation-is-refused-while-lenders-take-turns.md)
- [An allocation that waited in a suspended job awaited repair for as long as it slept](bugs/suspended-jobs-waiting-allocation-awaits-repair.md)
- [An allocation waited on and on beside slow lenders that kept pausing](bugs/allocation-waits-on-beside-lenders-that-keep-pausing.md)
- [An allocation waited without end for lenders that were stopped for good](bugs/allocation-waits-for-lenders-that-never-return.md)
- [An allocation was refused while copies were moving to make room for it](bugs/allocation-refused-while-room-is-made.md)
- [An eviction storm on full links collapsed](bugs/write-storm-on-full-links-collapses.md)
- [An orderly restart of all lenders ended every job that allocated](bugs/restart-of-all-lenders-refuses-an-allocation.md)
- [An orphaned heap took an unlisted lender for a host of its own](bugs/orphans-copies-share-an-unlisted-lenders-host.md)
- [An outage of 14 s ended a job that was waiting for a second host](bugs/short-outage-ends-a-job-that-waits-for-a-second-host.md)
- [An upgrade waited for ever for a dead job's copies](bugs/upgrade-waits-for-a-dead-jobs-copies.md)
- [Another server at a dead agent's port kept the job alive](bugs/server-at-a-dead-agents-port-keeps-the-job-alive.md)
- [As a container's first process, a job that cleaned up its children ended with status 75](bugs/ending-its-children-ends-a-job-in-a-container.md)
- [Batches ahead vouched for a wrong guess](bugs/batches-ahead-vouch-for-a-wrong-guess.md)
- [Calls to hung lenders used up an agent's port](bugs/hung-lender-fills-the-agents-bridges.md)
- [Chromium crashed in a job](bugs/chromium-crashes-as-a-step.md)
- [Containers with boot ids of their own passed for machines](bugs/mounted-boot-ids-pass-for-machines.md)
- [Each step used 92 process ids](bugs/steps-wrap-the-process-ids.md)
- [Every small step took ten times as long](bugs/every-small-step-takes-ten-times-as-long.md)
- [If etcd was restored while lenders rebooted, a job that needed them was refused with 78](bugs/restore-during-a-reboot-refuses-for-good.md)
- [In a container, `kill -TERM -1` also hit the commands that handlers started](bugs/signal-to-all-hits-the-clean-up.md)
- [In a full cluster of two hosts, one lender's pause ended a job with a forked child](bugs/full-cluster-ends-a-forking-job-that-waits-for-a-second-host.md)
- [In a worker, a page that was unmapped beside a locked robust mutex read as zeros](bugs/unmapped-page-beside-a-robust-mutex-reads-as-zeros.md)
- [In an outage, a child's first sync ended the job](bugs/childs-first-sync-ends-the-job-in-an-outage.md)
- [In unequal racks, one crashed lender made a dead job's rerun wait for an operator](bugs/one-crashed-lender-blocks-a-rerun-in-unequal-racks.md)
- [Just after a restore of etcd, `farside cancel NAME` succeeded on the backup's namesake](bugs/cancel-ends-a-backups-namesake.md)
- [Just after a restore of etcd, `farside cancel` did not know a running job](bugs/cancel-misses-a-job-after-a-restore.md)
- [Lenders announced the exit of a job that still ran](bugs/lenders-end-a-launchers-job-behind-a-firewall.md)
- [Lowering the budget drove a loop off a good plan, and it stayed off](bugs/lowered-budget-drives-a-loop-off-its-plan.md)
- [Moves put both copies of a slab in one rack](bugs/moves-join-copies-in-one-rack.md)
- [Near a full cluster, tuned pandas crashed or was refused where the wheel answered](bugs/tuned-pandas-segfaults-near-a-full-cluster.md)
- [Needless copies delay the flood's demand reads](bugs/needless-copies-delay-demand-reads.md)
- [No job started under a hard `ulimit -v`](bugs/no-job-starts-under-a-hard-limit.md)
- [On two hosts, a lender that shrank froze a job](bugs/shrinking-lender-freezes-a-job-on-two-hosts.md)
- [Once a forked child's parent has gone, the room for its repair does not return](bugs/room-for-repair-does-not-return-beside-an-orphan.md)
- [Once one of three racks was gone, a job that was cut off from etcd never replaced a witness](bugs/retired-rack-freezes-a-cut-off-jobs-witnesses.md)
- [One link carries most of a repair, while the other lenders idle](bugs/repair-comes-from-few-lenders.md)
- [One member with a bad connection to etcd stopped the upkeep of all reservations](bugs/flapping-member-stops-the-upkeep-of-reservations.md)
- [One package that could not be built made every `farside tune --packages` start over](bugs/one-unbuildable-package-makes-every-tuning-start-over.md)
- [One slow witness made a job stand still](bugs/one-slow-witness-makes-a-job-stand-still.md)
- [Pinned memory beyond the budget ended the job](bugs/pinned-memory-ends-the-job.md)
- [Plain pools of forked children exceeded their budget](bugs/plain-pools-exceed-their-budget.md)
- [Sleeping workers kept their starved windows, and their parent crawled](bugs/sleeping-workers-keep-their-starved-windows.md)
- [Small steps used up the limit on processes](bugs/small-steps-use-up-the-limit-on-processes.md)
- [The checker's proxy jammed on crowded cores, and failed three clusters at once](bugs/checkers-proxy-jams.md)
- [The copies of an orphaned, suspended or cut-off heap stayed in one rack](bugs/silent-heaps-stay-in-one-rack.md)
- [The differential test failed on crowded cores, with no wrong answer](bugs/differential-test-fails-on-crowded-cores.md)
- [The end of a standstill continued a job that had been suspended meanwhile](bugs/standstill-wakes-a-suspended-job.md)
- [The guardian's notes used up their user's descriptors in flight](bugs/guardians-notes-use-up-the-users-descriptors-in-flight.md)
- [The key exchange was P-384, although SECURITY.md said X25519](bugs/key-exchange-was-not-x25519.md)
- [The keys of TLS connections stayed in the threads' registers](bugs/tls-keys-stay-in-registers.md)
- [The last command ignored `FARSIDE_CHILDREN=local`](bugs/last-command-ignores-farside-children-local.md)
- [The last command of `bash -c` ended the job](bugs/last-command-of-bash-c-ends-the-job.md)
- [The lenders that `farside rehearse --scale` names refuse the `--reserve` that it names](bugs/forecast-lenders-refuse-its-reservation.md)
- [The link that `farside rehearse --scale` names leaves out all writes](bugs/forecast-link-ignores-writes.md)
- [The loss of a rack that was said to be survived stopped the job](bugs/rack-said-to-be-survived-stops-the-job.md)
- [The manifests and guides did not fit etcd and Kubernetes](bugs/manifests-and-guides-mismatch-etcd-and-kubernetes.md)
- [The program that a forked child became could not load the C library, fork or set its user](bugs/forked-childs-exec-is-refused.md)
- [The refusal of an unseen handler hung until the agent killed the job](bugs/refusal-of-an-unseen-handler-hangs.md)
- [The slow line was that of an older Python thread which waited on a lock](bugs/slow-line-is-an-older-thread-waiting-on-a-lock.md)
- [Tuned pandas thrashes on skewed keys, as its sample takes their table for small](bugs/tuned-pandas-thrashes-on-skewed-keys.md)
- [Tuned pandas' `unique` returned items of another class](bugs/tuned-unique-returns-another-class.md)
- [Two loops that take turns free each other's buffers at every turn](bugs/loops-that-take-turns-free-each-others-buffers.md)
- [Two lost packets lost a living lender, and one failed a pull](bugs/lost-packets-pass-for-failures.md)
- [Under TLS, a job that had used up its mappings lost its lenders](bugs/tls-handshake-needs-a-mapping.md)
- [Under TLS, a job that wrote much kept breaking its own connections](bugs/tls-job-breaks-its-own-connections.md)
- [Under TLS, the end of a pull waited for its whole timeout](bugs/tls-read-waits-while-it-holds-bytes.md)
- [Under `-flto`, an installed archive's bitcode was compiled unchecked, and not tuned](bugs/installed-bitcode-is-trusted.md)
- [Under `farside playground --`, one Ctrl-C reached the job twice](bugs/playground-doubles-ctrl-c.md)
- [Under a hard `ulimit -v`, a step that started its threads first stayed local](bugs/threaded-step-stays-local-under-a-hard-limit.md)
- [Under a hard limit, a script's lower one was lost at its next `exec`](bugs/lower-hard-limit-is-lost-at-an-exec.md)
- [Under a hard limit, a tuned job had half the threads of an untuned one](bugs/tuned-job-has-half-the-threads.md)
- [Under a hard limit, threads that used up their eighth ended the job](bugs/hard-limit-leaves-threads-and-files-an-eighth.md)
- [Under a tracer, a step's bare mapping stayed local](bugs/traced-steps-bare-mapping-stays-local.md)
- [Warnings gave remedies that did not apply](bugs/remedy-does-not-apply.md)
- [Where lenders could not call each other, a suspended job's copies filled the cluster](bugs/suspended-job-fills-a-cluster-whose-lenders-are-apart.md)
- [With an explicit `--unreachable-timeout`, an allocation did not wait for restarting lenders](bugs/explicit-timeout-refuses-during-a-restart.md)
- [With one kind of NaN, a negated product gave it the other sign](bugs/lone-nan-changes-sign-in-a-negated-product.md)
- [With two racks, a healthy cluster refused arrays that it granted without them](bugs/two-racks-refuse-arrays.md)
- [Writes of uneven lengths overfilled a lender's buffers](bugs/uneven-writes-overfill-a-lenders-buffers.md)
- [`--learn-from` multiplied old costs every night](bugs/learnt-costs-multiply-until-a-loop-cannot-escape.md)
- [`--max-thrashing` ended healthy jobs, and called them many times as slow as they were](bugs/healthy-job-is-ended-for-thrashing.md)
- [`a_line_moves_by_the_run` failed now and then](bugs/test-of-runs-fails-when-threads-share-habits.md)
- [`cancel --forget` took the memory of a running job](bugs/forget-takes-a-running-jobs-memory-beside-a-stopped-agent.md)
- [`farside budget` accepts a lower budget, and the job ends of it](bugs/budget-order-ends-a-job-with-pinned-buffers.md)
- [`farside budget` says that it has lowered a job with a forked pool, which keeps its memory](bugs/budget-order-frees-nothing-beside-a-pool.md)
- [`farside budget`, or the giving back under a ceiling, ends a job that has pinned memory](bugs/lowered-budget-ends-a-job-with-pinned-memory.md)
- [`farside drain` and `farside resize` gave up when their lender was silent for three seconds](bugs/drain-gives-up-at-one-silence.md)
- [`farside rehearse --scale` names too small a `--reserve`, and the real job dies](bugs/forecast-reserves-too-little.md)
- [`farside status` called safe data at risk, and rolling restarts stalled](bugs/status-calls-safe-data-at-risk.md)
- [`farside tune` hung on a program whose library hooks glibc's own `mmap`](bugs/tuning-hangs-beside-ucx.md)
- [`make uninstall` deleted another folder if the prefix had a blank](bugs/uninstall-deletes-beside-its-prefix.md)
- [`rehearse --scale` takes a mapped input for code, and its budget makes the real job thrash](bugs/forecast-takes-a-mapped-input-for-code.md)
- [`survives` was null while jobs allocated](bugs/status-doubts-slabs-that-are-being-granted.md)

Open:

- [A budget that falls far leaves tuned loops no shared cache](bugs/lowered-budget-leaves-no-shared-cache.md)
- [A handler that was held up marks a line as changed after its sweep has passed](bugs/late-handler-dirties-a-passed-line.md)
- [General code once took 249,020 page faults in the test of a freed tree](bugs/freed-tree-once-ran-on-faults.md)
- [Lenders that are forgotten by mistake keep a replaced job running](bugs/forgotten-lenders-keep-a-replaced-job-running.md)

## Tuned Python packages

- [Tuned scipy turned the GIL on](bugs/tuned-scipy-turns-the-gil-on.md)
- [A tuned extension read old data files](bugs/tuned-extension-reads-old-data-files.md)
- [A tuning's samples hung `runuser`, and hung up a background job](bugs/survey-stops-are-seen.md)
- [scipy could not be tuned on Python 3.12](bugs/recipes-tools-were-not-pinned.md)
- [A tuned package's library was loaded twice](bugs/tuned-package-loads-its-library-twice.md)
- [A tuned folder ran a replaced version's code](bugs/old-tuned-package-runs-after-an-upgrade.md)
- [Scripts could tell tuned pandas, pyarrow and numpy from the installed ones](bugs/python-stand-ins-can-be-told-from-their-libraries.md)
- [A rebuilt Python package computed other bits than its wheel](bugs/rebuilt-python-package-rounds-otherwise.md)
- [A tuned extension that could not be loaded ended the job](bugs/tuned-igraph-needs-llvm-on-compute-nodes.md)
- [Tuning a folder again broke a running job's later import](bugs/tuning-again-breaks-a-running-jobs-import.md)
- [The tuned folder's hook failed under old Pythons, and hid a script's own `json`](bugs/tuned-folder-disturbs-pythons-start.md)
- [The tuning's survey all but stopped its script](bugs/survey-starves-its-script.md)

## Lost data, silent wrong answers, and holes for strangers

- [Lenders in containers on one machine passed for separate hosts](bugs/containers-pass-for-hosts.md)
- [`farside status --json` called data safe that it had not seen](bugs/status-counts-unseen-data-as-safe.md)
- [One crash gives away a cut-off orphan's heap](bugs/one-crash-gives-away-a-cut-off-orphans-heap.md)
- [A job that was cut off from etcd with its lenders never heard of new ones](bugs/job-misses-lenders-that-joined-during-a-cut.md)
- [A suspended job whose agent is killed loses its heap](bugs/suspended-job-without-its-agent-loses-its-heap.md)
- [A leftover guardian killed other jobs' processes](bugs/guardian-kills-strangers.md)
- [An agent could kill a stranger by an ended process's id](bugs/agent-kills-by-stale-ids.md)
- [A job succeeded without the child that had died with its guardian](bugs/rescued-child-dies-alone-with-its-guardian.md)
- [The kernel could fill a newborn child's evicted pages with zeros](bugs/collapse-zeroes-a-newborn-childs-pages.md)
- [What a worker had discarded got its parent's bytes back](bugs/workers-discarded-pages-come-back.md)
- [A running orphan that was cut off from etcd lost its heap](bugs/orphan-without-a-lease-loses-its-heap.md)
- [Two tunings at once destroy a library](bugs/two-tunings-destroy-a-library.md)
- [A worker could not discard a page beside a locked robust mutex](bugs/workers-madvise-fails-beside-a-robust-mutex.md)
- [A forked child's timer wrote over its heap](bugs/childs-timer-overruns-its-stack.md)
- [A step ran locally if the agent died at its start](bugs/step-is-local-if-the-agent-dies-at-its-start.md)
- [Lenders that kept shedding connections could end a job](bugs/shed-connections-end-a-job.md)
- [Lenders that were apart did not go through a job's new agent](bugs/lenders-do-not-bridge-through-a-new-agent.md)
- [The notice that pages are tested was written under a line's lock](bugs/notice-is-written-under-a-lines-lock.md)
- [A forked child lifted its parent's guards, and got withheld pages that were being moved](bugs/child-loses-its-parents-advice.md)
- [A local child's sync failed on a healthy cluster, and a library's returned 0](bugs/local-childs-sync-fails.md)
- [A small forked child's bare calls went unseen](bugs/small-childs-bare-calls-go-unseen.md)
- [What a forked worker wrote over its inheritance, or added to its parent's break, stayed local](bugs/what-a-worker-writes-over-its-inheritance-stays-local.md)
- [`status` took 3 s for each suspended job that no lender knew](bugs/status-waits-for-each-suspended-job.md)
- [After an `exec` or a `free`, a job did not wait for a second host](bugs/last-step-does-not-wait-for-a-second-host.md)
- [Restarts in the first ten seconds of a suspension voided a reservation](bugs/restarts-void-a-newly-suspended-jobs-reservation.md)
- [A new agent forgot a cancellation, and a background script](bugs/new-agent-forgets-a-cancellation.md)
- [Jobs started unlisted while etcd was full](bugs/full-etcd-starts-unlisted-jobs.md)
- [A job was admitted before a restored etcd had caught up](bugs/job-admitted-before-etcd-has-caught-up.md)
- [A replaced job published after its rerun](bugs/replaced-job-publishes-before-it-hears.md) \*
- [A static program of a replaced job published after its rerun](bugs/static-leftover-publishes-after-a-rerun.md) \*
- [Witnesses were known only by their addresses](bugs/witnesses-are-known-by-address.md)
- [A stopped agent's queue of calls could fill up](bugs/stopped-agents-queue-fills-up.md)
- [A budget could take all of its cgroup's limit](bugs/budget-leaves-no-room-in-its-cgroup.md)
- [A restored etcd revived a replaced job](bugs/restored-etcd-revives-a-replaced-job.md)
- [`cancel` missed a step with a `farside run` of its own](bugs/cancel-misses-a-nested-run.md)
- [A cancelled pipeline published a partial result](bugs/cancel-publishes-partial-results.md)
- [A background step outlived its job](bugs/background-subshell-leaves-its-job.md) \*
- [A lone lender in an emptied etcd was ready](bugs/lone-lender-in-an-emptied-etcd-is-ready.md)
- [A rerun went on beside a job that etcd had lost](bugs/rerun-goes-on-beside-an-unlisted-job.md)
- [`drain --forget` with a wrong secret removed a living lender](bugs/forget-with-a-wrong-secret-unlists-a-living-lender.md)
- [The first lender in an emptied etcd was ready at once](bugs/lender-is-ready-before-etcd-has-caught-up.md)
- [An invisible character made one rack pass for two](bugs/invisible-character-splits-a-rack.md)
- [A secret with a byte order mark was another secret](bugs/secret-depends-on-how-it-was-saved.md)
- [A rolling update went on past lenders with another secret](bugs/rollout-with-a-changed-secret-passes-ready.md)
- [A pause of all lenders was reported as a full cluster](bugs/outage-is-reported-as-a-full-cluster.md)
- [`cancel` missed the orphans of `su`](bugs/cancel-misses-orphans-of-su.md)
- [`--stats` forgot the peak before an `exec`](bugs/exec-forgets-the-jobs-peak.md)
- [`--stats /dev/stdout` erased the job's output](bugs/stats-to-stdout-destroys-the-jobs-output.md)
- [A sync succeeded although no lender had the heap](bugs/sync-succeeds-for-a-heap-that-is-gone.md)
- [An ended step still counted against the quota](bugs/ended-step-still-counts-against-the-quota.md)
- [The history called a job killed that had never started](bugs/history-calls-a-refused-job-killed.md)
- [A job that reached only one host was started](bugs/job-starts-with-one-host-in-reach.md)
- [`--max-thrashing 25s` ended a job that was 15 s old](bugs/max-thrashing-ends-job-early.md)
- [One silent lender delayed every later step](bugs/silent-lender-delays-every-step-for-good.md)
- [The next step of a job without etcd knew only lenders that had left](bugs/next-step-knows-only-departed-lenders.md)
- [A script's next step was refused what the job was due](bugs/next-step-refused-after-a-loss-or-drain.md)
- [A rolling restart erased every reservation](bugs/rolling-restart-voids-reservations.md)
- [With `--metrics`, a rerun never replaced a living job](bugs/rerun-with-metrics-never-replaces.md)
- [A suspended script vanished from the list, and ran beside its rerun](bugs/suspended-script-vanishes.md)
- [`cancel --forget NAME` took the heap of a stopped job that had no agent](bugs/forget-takes-a-connected-jobs-heap.md)
- [An agent that died was not replaced](bugs/dead-agent-is-not-replaced.md)
- [The shipped unit killed a lender that stayed for a last copy](bugs/systemd-kills-a-lender-with-the-last-copy.md)
- [On two hosts, a lender's orderly restart ended a job with a forked child](bugs/restart-ends-a-forked-job-before-its-timeout.md)
- [An accepted drain stood still beside a suspended job](bugs/drain-never-ends-beside-a-suspended-job.md)
- [The drain of a lender without etcd moved nothing](bugs/lender-without-etcd-cannot-be-drained.md)
- [An ended heap stayed on a lender that had not been told](bugs/ended-heap-stays-where-etcd-is-out-of-reach.md)
- [A lender without etcd was taken for lost, and one crash then ended jobs](bugs/unlisted-lender-makes-one-crash-fatal.md)
- [A sync that could not succeed waited six times its timeout](bugs/sync-outwaits-its-timeout.md)
- [The loss of a lender that was alone on its host ended the job](bugs/lone-lenders-loss-ends-the-job.md)
- [A sync failed for a lost copy of local memory, which it could have made again](bugs/sync-fails-on-a-copy-that-it-could-remake.md)
- [Under another namespace's `/proc`, the end of a job killed strangers](bugs/jobs-end-kills-a-stranger-under-a-foreign-proc.md)
- [Lenders that had lost etcd did not repair a suspended job onto new lenders](bugs/new-authority-stops-a-suspended-jobs-repair.md)
- [A job that woke while etcd was down could not find a heap that had moved](bugs/job-that-wakes-without-etcd-cannot-find-its-heap.md)
- [Without the agent, an ended step kept its heap](bugs/ended-step-keeps-its-heap-without-the-agent.md)
- [A job without its agent could not find a heap that had moved](bugs/job-without-agent-cannot-find-its-moved-heap.md)
- [A rolling update went on past lenders that had never joined](bugs/rollout-goes-on-past-lenders-that-never-joined.md)
- [The end of a job killed its caller's logger](bugs/jobs-end-kills-its-callers-logger.md)
- [`--replaces` ended a job whose name only began alike](bugs/long-name-replaces-another-job.md)
- [A request that was refused all the same took a suspended job's heap](bugs/refused-request-takes-a-suspended-jobs-heap.md)
- [Farside killed an orphaned forked child, and the job went on](bugs/killed-child-does-not-end-the-job.md) \*
- [A forked child that had become another user could end the job](bugs/another-users-child-ends-the-job.md) \*
- [A job did not inherit an ignored `SIGPIPE`, or a closed standard file](bugs/ignored-sigpipe-kills-a-job.md)
- [A generated program had a data race, and the fuzzer blamed Farside](bugs/generated-program-has-a-data-race.md)
- [`/proc/self/pagemap` shows evicted pages as never touched](bugs/pagemap-calls-evicted-pages-untouched.md)
- [An unmapped far page still passes for mapped](bugs/unmapped-far-pages-keep-their-bytes.md)
- [The kernel's merging of equal pages could make the cache drop a write](bugs/merged-far-pages-lose-their-protection.md)
- [Before Linux 6.12.53, a call that the job had served could be made again](bugs/served-call-restarts-on-old-kernels.md)
- [`MADV_DONTNEED` across an unmapped page discarded nothing](bugs/advice-across-a-hole-does-nothing.md)
- [Each 256 KiB page of Node's heap took 2 MiB](bugs/small-reservations-take-whole-lines.md)
- [A mutex that a tuned loop had locked named no owner](bugs/tuned-lock-leaves-a-mutex-without-its-owner.md)
- [A block that a constructor allocated as its last step was local, and no sync saved it](bugs/constructors-last-allocation-is-never-saved.md)
- [`fopen` failed with `ENOMEM` if the program's allocator had to move the break](bugs/fopen-fails-with-an-allocator-on-sbrk.md)
- [An arena that the program's allocator mapped during `fopen` stayed local, and no sync saved it](bugs/arena-mapped-during-fopen-stays-local.md)
- [With an empty `$USER`, `--replaces` ended another user's job](bugs/empty-user-replaces-anothers-job.md)
- [Just after etcd's pause, `cancel --forget` took a living job's heap](bugs/forget-ends-living-job-after-etcd-pause.md)
- [A replaced job could die without saying why](bugs/replaced-job-dies-without-its-message.md)
- [A child that gave up its rights held the cluster's key](bugs/confined-child-is-given-the-secret.md)
- [A handler's jump to `mprotect` was taken for the runtime's own call](bugs/handlers-jump-to-mprotect-goes-unseen.md)
- [`MADV_DONTFORK` and `MADV_DONTDUMP` succeeded, and did nothing](bugs/dontfork-and-dontdump-are-ignored.md)
- [A thread did not run on the stack that it was given](bugs/thread-does-not-run-on-its-stack.md)
- [Farside ended one process of a job, and the job hung or printed a wrong total](bugs/workers-lost-data-does-not-end-the-job.md)
- [A job that lost its data while it printed never ended](bugs/job-hangs-if-data-is-lost-while-it-prints.md)
- [`farside cancel` succeeded while the job's processes went on writing](bugs/cancel-leaves-processes-running.md)
- [A thread's first tuned loop changed `errno`](bugs/tuned-loop-changes-errno-in-a-new-thread.md)
- [Tuning changed a sum under `omp simd` or `-ffast-math`](bugs/tuned-simd-sum-differs-from-stock.md)
- [A tuned `fprintf` read its text before it had the stream's lock](bugs/tuned-fprintf-reads-text-before-the-lock.md)
- [A tuned `out << text` gave the program's `streambuf` a short-lived copy](bugs/tuned-stream-insertion-passes-a-stack-copy.md)
- [The stand-ins for libstdc++'s containers ignored `--wrap`](bugs/container-stand-ins-ignore-wrapping.md)
- [Tuning bypassed the program's wrapper of `strncpy`](bugs/tuning-bypasses-wrapped-strncpy.md)
- [A tuned `qsort` called the program's wrapper of `malloc`](bugs/tuned-qsort-calls-wrapped-malloc.md)
- [A tuned stable sort wrote to pages that were protected after it began](bugs/tuned-sort-writes-past-a-write-barrier.md)
- [A tuned stable sort gave another result with a comparator that remembers](bugs/tuned-stable-sort-differs-with-a-comparator-that-remembers.md)
- [A tuned stable sort of a column with NaNs gave another result](bugs/tuned-stable-sort-differs-with-nans.md)
- [A large `qsort` zeroed write-protected pages](bugs/large-qsort-zeroes-write-protected-pages.md)
- [After a large `qsort`, a registered `io_uring` buffer wrote stale data](bugs/large-qsort-detaches-an-io-uring-buffer.md)
- [A large `qsort` missorted rows that point into themselves](bugs/large-qsort-missorts-records-that-point-into-themselves.md)
- [A tuned job with code at a usual address hung instead of being refused](bugs/refusal-of-placed-code-never-comes.md)
- [A tuned `std::stable_sort` took a comparator's write for a move](bugs/stable-sort-takes-a-write-for-a-move.md)
- [A rejected lender had all the synced data, and the job ended all the same](bugs/rejected-lenders-copy-is-useless-after-a-broken-repair.md)
- [A copy that the job had once carried could not be refreshed](bugs/carried-copy-blocks-a-suspended-jobs-repair.md)
- [Lenders repaired slabs that a suspended job had freed](bugs/freed-slabs-come-back-and-block-a-suspended-jobs-repair.md)
- [A job that reached one lender got no repair](bugs/job-that-reaches-one-lender-gets-no-repair.md)
- [Lenders stopped with the last copies of a job's data](bugs/restarts-lose-a-suspended-job-while-lenders-are-apart.md) \*
- [Lenders that had left used up a job's sockets](bugs/departed-lenders-use-up-a-jobs-sockets.md)
- [A lender that a running job could not reach was never drained](bugs/lender-that-one-job-cannot-reach-never-drains.md)
- [Twice, on crowded cores, no repair was seen](bugs/no-repair-on-crowded-cores.md) (not reproduced)
- [A suspended job lost synced data in an orderly rolling restart](bugs/suspended-job-dies-in-a-rolling-restart.md)
- [During an exit, a thread outlived its fatal signal and went on to commit](bugs/thread-outlives-its-fatal-signal.md) \*
- [A silent job lost its heap after an hour, although nobody needed the room](bugs/silent-job-loses-heap-that-nobody-needs.md)
- [A child's sync returned 0 for heap that no lender held](bugs/childs-sync-saves-nothing.md)
- [With many fork handlers, a forked child read zeros](bugs/child-reads-zeros-with-many-fork-handlers.md)
- [A forked worker's io_uring sent other parts of its heap](bugs/workers-io-uring-sends-other-heap-bytes.md)
- [A sync without two lenders ended the job, where it should have failed](bugs/sync-in-an-outage-ends-the-job.md)
- [Refuted: a fault on a page that is on its way could sleep for ever](bugs/fault-on-an-incoming-page-is-woken.md)
- [A forked worker could not move an inherited mapping onto one of its own](bugs/worker-cannot-move-an-inherited-mapping.md)
- [A step that set its limit on open files to 4,096 could allocate nothing](bugs/limit-on-files-cuts-a-step-off.md) \*
- [A child vanished without a word if its parent died at the fork](bugs/child-vanishes-at-the-fork.md) \*
- [`unshare -p` ended a step, and hung a child that had its ancestor's id](bugs/children-in-a-namespace-of-processes.md)
- [Once both lenders of the pool's copy had died, every sync failed](bugs/lost-copy-of-the-pool-fails-every-sync.md)
- [A parent's exit undid its child's sync](bugs/parents-exit-undoes-a-childs-sync.md) \*
- [The death of a child that had only synced ended the job](bugs/killed-child-that-synced-ends-the-job.md)
- [A child that its parent could not admit said that the parent had died](bugs/refused-child-blames-its-parents-death.md)
- [`farside_sync` returned 0 for writes that only one lender held](bugs/sync-returns-0-with-one-copy.md)
- [Heap that the kernel had swapped out was taken for untouched, and read as zeros](bugs/swapped-out-heap-becomes-zeros.md)
- [A forked child read what its parent wrote after the fork](bugs/forked-child-sees-parents-later-writes.md)
- [A `realloc` after a `fork` waited for ever for its own lock](bugs/realloc-after-fork-deadlocks.md)
- [One HTTP request to the metrics port ended a lender, or a job's agent](bugs/metrics-request-kills-lender.md)
- [One client of the metrics port grew a lender without bound, or silenced `/health`](bugs/metrics-client-grows-lender-and-hangs-health.md)
- [A stranger at a dead lender's port got a job's sessions at the living lenders](bugs/stranger-at-dead-lenders-port-zeroes-heap.md)
- [Someone who could only write to etcd read and changed a job's heap](bugs/etcd-writer-reads-and-changes-heap.md)
- [Farside ended forked workers, and the job went on to a wrong total](bugs/forked-worker-ended-job-exits-0-with-wrong-total.md)
- [`multiprocessing.Pool.map` never returned](bugs/python-pool-hangs-for-ever.md)
- [Inlining between files changed how plain arithmetic rounds](bugs/inlining-across-files-fuses-multiply-add.md)
- [A program that was tuned before an upgrade answered wrongly](bugs/program-tuned-before-an-upgrade-answers-wrongly.md)
- [A test for NaN was folded away by its caller's `-ffast-math`](bugs/nan-test-in-strict-file-is-optimised-away.md)
- [Arithmetic in another file ignored the rounding mode](bugs/rounding-mode-and-flags-lost-across-files.md)
- [An inlined wrapper of `malloc` hid a refusal](bugs/refusal-hidden-by-inlined-malloc-wrapper.md)
- [lld linked another program than the stock linker](bugs/lld-links-another-program-than-gnu-ld.md)
- [Constructors in `.ctors` did not run](bugs/ctors-sections-do-not-run.md)
- [What GNU ld linked had an executable stack](bugs/gnu-ld-link-gets-an-executable-stack.md)
- [A prebuilt `operator new` ran behind a loop's buffers](bugs/prebuilt-operator-new-runs-behind-buffers.md)
- [A chain of tail calls that pass a record overflowed once tuned](bugs/jumps-with-a-record-overflow-the-stack.md)
- [A plain copy repeated its assembly, and hid the caller](bugs/plain-copy-repeats-assembly-and-hides-the-caller.md)
- [A program that raised its own stack limit overflowed once tuned](bugs/raised-stack-limit-overflows-when-tuned.md)
- [Longer OpenMP chunks hung a loop whose iterations wait for each other](bugs/longer-openmp-chunks-deadlock.md)
- [`bad_alloc` through a loop built with `-fno-exceptions` left signals waiting](bugs/bad-alloc-leaves-signals-waiting.md)
- [A link on which both linkers agree could not be tuned](bugs/harmless-rivals-can-no-longer-be-tuned.md)
- [A version script from a pipe failed the link](bugs/piped-version-script-fails-the-link.md)
- [An exception through a file built with `-fno-exceptions` ended a tuned program](bugs/exception-through-a-no-exceptions-file-aborts.md)
- [A program that lowered its stack limit overflowed once tuned](bugs/lowered-stack-limit-overflows-when-tuned.md)
- [A recursion that passes a record through a pointer overflowed a fiber](bugs/recursion-with-a-record-overflows-a-fiber.md)
- [A library's sync failed under ThreadSanitizer, outside any job](bugs/library-sync-fails-under-thread-sanitizer.md)
- [A line that was handed to GNU ld failed there](bugs/link-given-to-gnu-ld-fails.md)
- [A label with a dollar sign or quotes failed the tuning](bugs/plain-copy-repeats-a-label-with-a-dollar.md)
- [Lines with `-u` or `--wrap` went to GNU ld for nothing](bugs/agreed-links-still-cannot-be-tuned.md)
- [A piped script that was a word of its own failed the link](bugs/piped-script-after-a-comma-fails-the-link.md)
- [Longer OpenMP chunks still hung a wait by a fence](bugs/longer-chunks-hang-a-wait-by-fence.md)
- [A member with `.ctors` that was never linked forbade tuning](bugs/unused-ctors-member-forbids-tuning.md)
- [A library with its own copy of libstdc++ switched all sections off](bugs/library-with-static-libstdcxx-undoes-tuning.md)
- [Longer OpenMP chunks still hung a wait whose barrier is an atomic addition](bugs/longer-chunks-hang-a-wait-by-atomic-add.md)
- [Members of one name that GCC had built forbade tuning](bugs/namesakes-built-by-gcc-forbid-tuning.md)
- [A file whose name ends like an unused member's forbade tuning](bugs/file-named-like-an-unused-member-forbids-tuning.md)
- [A prebuilt allocator with a lock hung a tuned program](bugs/prebuilt-allocator-with-a-lock-deadlocks.md)
- [An exception that passed through a file of C ended the program](bugs/exception-through-a-c-file-aborts.md)
- [A library's sync returned 0 without saving](bugs/library-sync-confirms-without-saving.md)
- [A table that the compiler had computed came out otherwise](bugs/settled-multiply-add-differs-from-stock.md)
- [More lines on which lld made another program](bugs/rival-definitions-that-the-link-misses.md)
- [An inlined wrapper of `new` hid a refusal](bugs/refusal-hidden-by-inlined-new-wrapper.md)
- [A shared library's rounding mode, and an infinity that was only passed on, were lost](bugs/rounding-mode-set-by-a-shared-library-is-lost.md)
- [A first sync returned 0 while one of two lenders was drained](bugs/first-sync-succeeds-while-one-of-two-drains.md)
- [A tuned library kept its buffers over its host's `operator new`](bugs/library-ignores-its-hosts-operator-new.md)
- [`a * b + c` over globals that are never written was fused](bugs/multiply-add-of-globals-is-folded-fused.md)
- [A table from a file of another level came out otherwise](bugs/imported-table-is-tried-at-the-callers-level.md)
- [Rivals beside a group, or in one archive, still made another program](bugs/rivals-beside-a-group-or-in-one-archive.md)
- [A preloaded `operator new` with its own copy of libstdc++ was trusted](bugs/preloaded-new-with-static-libstdcxx-is-trusted.md)
- [A rounding mode that a library's library set was lost](bugs/rounding-mode-set-by-an-indirect-library-is-lost.md)
- [A table whose length only the link knows was computed fused](bugs/loop-bound-from-a-global-fuses-multiply-add.md)
- [A table from constant records differed from the stock build's](bugs/table-from-constant-records-differs.md)
- [Rival members of one name made another program](bugs/rivals-with-one-member-name.md)
- [A preloaded `operator new` was trusted in a program without PIE](bugs/preloaded-new-is-trusted-without-pie.md)
- [A computed table beside other arithmetic differed from the stock build's](bugs/table-beside-a-local-array-differs.md)
- [A table that is computed from constants differed in a last bit](bugs/tables-differ-under-other-flags.md)
- [A rounding mode that an instruction, a host or a plug-in set was lost](bugs/rounding-mode-set-by-assembly-is-lost.md)
- [With `-flto` a table or a `pow` differed in its last bit](bugs/users-lto-folds-otherwise.md)
- [With a full `-flto` a last bit differed, and `-fvirtual-function-elimination` did not build](bugs/full-lto-rounds-otherwise.md)
- [In Rust, the last bit of `powf` could differ from the stock build's](bugs/rusts-powers-round-otherwise.md) \*
- [A file whose pragma switches `-ffast-math` off computed other numbers once tuned](bugs/fusing-in-spite-of-a-pragma-is-lost.md)
- [A tuned fiber used another thread's variable if its accessor was weak](bugs/tuned-fiber-sees-through-a-weak-accessor.md)
- [A tuned fiber that changed threads went on using its first thread's variable](bugs/tuned-fiber-uses-another-threads-variable.md)
- [Memory that was read as another type across a call gave an old value once tuned](bugs/aliasing-across-a-call-is-lost.md)
- [A file that was compiled without `-flto` took part in LTO all the same](bugs/file-without-lto-is-inlined-by-the-link.md)
- [Files with `-flto` ran their constructors after those of later files without it](bugs/lto-beside-plain-files-reorders-constructors.md)
- [An exception that passed the function behind an empty one ended the program](bugs/exception-behind-an-empty-function-aborts.md)
- [An untuned recursion overflowed if it passed through a callback, or was built with `-flto`](bugs/untuned-recursion-by-a-callback-overflows.md)
- [CMake found no archiver for link-time optimisation](bugs/cmake-ipo-finds-no-archiver.md)
- [A table that a coroutine computes differed in a last bit, even untuned](bugs/table-in-a-coroutine-differs.md)
- [A rounding mode was lost if only a library that came after the tuning set it](bugs/later-librarys-rounding-mode-is-lost.md)
- [A library's own `clone` or `close` was skipped if it had a symbol version](bugs/versioned-namesake-is-skipped.md)
- [More of clang's options failed the build or the tuning](bugs/whole-program-vtables-cannot-be-tuned.md)
- [Code that went through a partial link was left untuned without a word](bugs/partial-link-is-silently-left-untuned.md)
- [With a linker in `rustflags`, what `cargo farside` built could not be tuned](bugs/linker-in-rustflags-defeats-cargo-farside.md)
- [Two options failed the link or the tuning](bugs/two-options-fail-the-link-or-the-tuning.md)
- [Tuning failed on some spellings of a label in a function's assembly](bugs/odd-label-fails-the-tuning.md)
- [Outside a job, a filter that kills at `prlimit64` ended a tuned recursion](bugs/tuned-recursion-is-killed-by-a-sandbox.md) \*
- [Outside a job, a limit that was lowered after a seccomp filter was ignored](bugs/limit-lowered-after-a-filter-is-ignored.md)
- [Rust's allocator was trusted although `malloc` was not](bugs/rusts-allocator-hides-another-malloc.md)
- [A library that gained its own `operator new` and a copy of libstdc++ was trusted](bugs/library-that-gains-a-new-and-libstdcxx-is-trusted.md)
- [`.ctors` in a member of a thin archive did not run](bugs/thin-archives-ctors-do-not-run.md)
- [With `-mcmodel=large`, no exception was caught](bugs/large-code-model-catches-no-exception.md)
- [A library that gained an `operator new` after the tuning was trusted](bugs/library-that-gains-a-new-after-tuning-is-trusted.md)
- [A library that gained only `operator new[]` was trusted](bugs/library-that-gains-an-array-new-is-trusted.md)
- [A suspended job that was killed kept its far memory](bugs/killed-job-with-a-stopped-agent-keeps-its-memory.md)
- [A reservation that came just as etcd returned got ahead of the queue](bugs/newcomer-jumps-the-queue-as-etcd-returns.md)
- [A program's replacement of a function was ignored by a library that it loaded only through another](bugs/override-is-lost-for-an-indirect-library.md)
- [`--as-needed` dropped libraries that the stock link keeps](bugs/as-needed-drops-a-library-that-stock-keeps.md)
- [`LD_RUN_PATH` was ignored](bugs/ld-run-path-is-ignored.md)
- [A program with a library from /usr/local/lib could not be tuned](bugs/library-in-usr-local-forbids-tuning.md)
- [`--wrap` also caught the calls inside the file that defines the function](bugs/wrap-catches-calls-inside-the-defining-file.md) \*
- [Variables that only a linker script gathers vanished](bugs/script-kept-table-is-dropped.md)
- [A program whose assembly names one of its globals could not be tuned](bugs/tune-fails-on-global-named-in-assembly.md)
- [`-Wa,--defsym` and `-femulated-tls` were lost at the second link](bugs/assembler-flags-are-lost-at-the-second-link.md)
- [Assembly that names a global computed wrongly](bugs/assembly-that-names-a-global-computes-wrongly.md)
- [An initialiser that a variable puts into `.init_array` never ran](bugs/init-array-entry-is-dropped.md)
- [Tuning failed on an assembler's macro, and on `__builtin_constant_p`](bugs/tune-fails-on-what-it-inlines-between-files.md)
- [A version script with overlapping patterns hid a symbol](bugs/version-script-patterns-match-otherwise.md) \*
- [`cargo farside` ignored `build.rustc-wrapper`](bugs/cargo-farside-drops-the-configured-wrapper.md)
- [A drain that was called off waited on, and then said that the lender could be stopped](bugs/drain-and-its-order-part-ways.md)
- [A lender that only etcd could hear held up the queue for good](bugs/unreachable-lender-blocks-the-queue.md)
- [Under Slurm a cancelled or crashed job kept its far memory for an hour](bugs/scancel-keeps-far-memory-for-an-hour.md) \*
- [A full cluster raised no alert, and `farside doctor` called its memory free](bugs/full-cluster-raises-no-alert.md) \*
- [The guide's step for a lender broke an installation on the same machine](bugs/guides-lender-step-breaks-make-install.md)
- [A tuning put an old library in place of a rebuilt one](bugs/tune-puts-back-a-stale-library.md)
- [A program that reads files beside itself could not be tuned](bugs/tune-fails-on-files-beside-the-program.md)
- [A program with `-fenable-matrix` did not link](bugs/matrix-types-crash-the-link.md)
- [After an `exec`, a job got no memory from lenders that had lost their leases](bugs/exec-without-lenders-leases-gets-no-memory.md)
- [`farside cancel` succeeded for a job that ran on, if its agent was lost in the grace](bugs/cancel-succeeds-if-agent-stops-in-the-grace.md)
- [Under `-fcommon`, a variable lost the value that a library gives it](bugs/common-symbol-loses-a-librarys-initial-value.md) \*
- [A loop that lost its buffers took a whole line for each store, for minutes](bugs/starved-loop-crawls-until-its-next-poll.md)
- [Two accesses that shared an array took round trips at every iteration, for minutes](bugs/rival-accesses-crawl-until-the-next-poll.md)
- [Lines that idle tiles held never yielded to slow page faults](bugs/idle-tiles-starve-slow-faults.md)
- [A library that was named by its bare file name failed the link under `--as-needed`](bugs/as-needed-fails-the-link-of-a-bare-library-name.md)
- [Dead code that the second link kept failed the tuning](bugs/dead-code-that-is-kept-fails-the-tuning.md)
- [After an upgrade, a killed tuning's stand-in stayed in the library's place](bugs/earlier-releases-stand-in-replaces-the-library.md)
- [A lender without a lease was forgotten if it was silent during an `exec`](bugs/exec-in-a-blip-forgets-unlisted-lenders.md)
- [One lender that kept losing its connection to etcd stopped every reservation](bugs/one-flaky-member-stops-the-queue.md)
- [An untuned recursion overflowed a stack that the stock build fits in](bugs/untuned-recursion-overflows-its-stack.md)
- [`-fenable-matrix` still crashed a link with `-flto=thin`](bugs/matrix-types-crash-a-thin-lto-link.md)
- [Three more kinds of assembly failed the tuning](bugs/assembly-leftovers-fail-the-tuning.md)
- [An upgrade by package changed nothing](bugs/upgrade-by-package-does-nothing.md)
- [`farside doctor` passed an etcd that refused every write](bugs/doctor-passes-a-full-etcd.md)
- [A job in the queue failed its health check](bugs/queued-job-fails-its-health-check.md)
- [A replacement was counted beside the dead lender](bugs/replacement-is-counted-beside-the-dead-lender.md)
- [A blip let a reservation in without room for repair](bugs/blip-admits-a-reservation-without-room-for-repair.md)
- [A blip let a drain leave no room for repair](bugs/drain-in-a-blip-leaves-no-room-for-repair.md)
- [A paused host lets a job outgrow two hosts](bugs/paused-host-lets-a-job-outgrow-two-hosts.md)
- [A reservation took the room that a repair needed](bugs/reservation-takes-the-room-that-repairs-need.md)
- [An `exec` in a blip lost the reservation](bugs/exec-in-a-blip-loses-the-reservation.md)
- [A heap that ended in a blip was kept for an hour](bugs/heap-that-ends-in-a-blip-is-kept-for-an-hour.md)
- [A second host took reserved memory away](bugs/second-host-breaks-a-reservation.md)
- [A job that went on allocating never took its standbys back](bugs/waiver-of-standbys-never-ends.md)
- [A waiting job outlived a new secret for ever](bugs/waiting-job-outlives-a-new-secret-for-ever.md)
- [The doctor called data safe that it had not seen](bugs/doctor-calls-unseen-data-safe.md)
- [`sudo make install` installed the old release](bugs/install-after-a-pull-keeps-the-old-release.md)
- [A stopped job's single copy raised no alert](bugs/stopped-jobs-single-copy-raises-no-alert.md)
- [A small drained lender stalled the queue](bugs/drained-small-lender-stalls-the-queue.md)
- [An `exec` beside a silent lender left a ghost](bugs/exec-beside-a-silent-lender-leaves-a-ghost-job.md)
- [An `exec` after a loss forgets what the job was due](bugs/exec-after-a-loss-forgets-the-allowance.md) \*
- [An installation hid the runtime from gdb](bugs/reinstall-hides-the-runtime-from-gdb.md)
- [An `exec` without `/proc` silently left the job](bugs/exec-without-proc-silently-leaves-the-job.md)
- [Children lose the switch for huge pages](bugs/children-lose-the-huge-page-switch.md) \*
- [An exit in a blip was not freed while etcd was down](bugs/exit-in-a-blip-is-not-freed-while-etcd-is-down.md)
- [A failed repair delayed a drain for a quarter of an hour](bugs/failed-repair-delays-a-drain.md)
- [A second `exec` while etcd was down lost the reservation](bugs/second-exec-while-etcd-is-down-loses-the-reservation.md)
- [`farside-cc` dropped the flags of a response file that was a pipe](bugs/piped-response-file-loses-its-flags.md)
- [Three kinds of edit by `objcopy` were still lost](bugs/seal-misses-relocations-and-constructors.md)
- [A first sync returned 0 with no two lenders in reach](bugs/first-sync-succeeds-without-lenders.md)
- [`farside rehearse` passed a run whose workers Farside had ended](bugs/rehearse-passes-a-failed-run.md)
- [A job ended with status 0, and its forked child was killed afterwards](bugs/rehearse-passes-a-killed-child.md) \*
- [Tuning miscompiled a function that dispatches by computed `goto`](bugs/computed-goto-tuned-wrong-answer.md)
- [A tuned loop read a field before the call that updates it](bugs/load-moved-above-call-that-writes-it.md)
- [A tuned loop's stores outlived the `free` of a block that began with a locked page](bugs/stores-outlive-free-of-locked-block.md)
- [In a tuned loop, a block fresh from `calloc` read as a table that another thread had freed](bugs/calloc-in-loop-returns-old-data.md)
- [The second link reordered the constructors of a static library's members](bugs/static-library-constructors-reordered.md)
- [A tuned library called its own copy of a function that the program had replaced](bugs/tuned-library-ignores-overriding-function.md)
- [Tuning a library undid `--exclude-libs`](bugs/tuned-library-exports-private-symbols.md)
- [Tuning an installed program brought back the build folder's library path](bugs/tuned-program-loads-libraries-from-build-folder.md)
- [While a third lender was away, a job was granted what could never be repaired](bugs/pause-lets-job-overcommit-and-one-crash-ends-it.md)
- [A job whose agent had died was deaf to drains and new lenders](bugs/killed-helper-rolling-restart-loses-data.md)
- [The runtime's threads opened descriptors at the program's lowest free number](bugs/runtime-takes-low-descriptors.md)
- [Any descendant of a job could get the seccomp listener, and with it the job's descriptors](bugs/unprivileged-child-takes-seccomp-listener.md)
- [Under `ulimit -s unlimited` no job started](bugs/unlimited-stack-hangs-every-job.md)
- [A signal's handler never ran during a counted inner loop of a tuned nest](bugs/inner-loop-never-hears-signal.md)
- [Tests of the store took a late lender for a failure](bugs/repair-test-fails-on-a-busy-machine.md)
- [A handler that was set by a bare `rt_sigaction` read old values](bugs/bare-sigaction-passes-for-glibcs.md) \*
- [An exit by a bare instruction lost a forked child's output](bugs/bare-exit-leaves-a-child.md) \*

## A tuned program was not the program that was built

- [A backtrace passes for a guard on the depth](bugs/backtrace-passes-for-a-guard.md)
- [New checks of the second link refused unchanged programs](bugs/checks-of-the-second-link-refuse-too-much.md)
- [A tuned library called the program's function in place of its own of that name](bugs/tuned-library-calls-a-namesake.md)
- [A tuned recursion called the default of a function that the program had replaced](bugs/tuned-recursion-ignores-an-override.md)
- [Tuning in place undoes a program's rebuild](bugs/tuning-in-place-undoes-a-programs-rebuild.md)
- [Tuning drops data that was appended to a program](bugs/tuning-drops-appended-data.md)
- [Tuning binds to the new functions of an upgraded library](bugs/tuning-binds-to-an-upgraded-library.md)
- [Tuning missed other upgrades of a library](bugs/tuning-misses-other-upgrades.md)
- [Once tuned, `fmax` and Rust's `max` gave the other zero](bugs/tuned-max-gives-the-other-zero.md)
- [Once tuned, `memcmp` returned another value](bugs/tuned-memcmp-returns-another-value.md)
- [The constructors of an archive's members ran in another order](bugs/archive-members-constructors-run-in-another-order.md)
- [With thin archives, another definition was linked](bugs/thin-archives-link-another-definition.md)
- [`--as-needed` kept a library that the stock link drops](bugs/as-needed-keeps-a-library-that-stock-drops.md)
- [A library with `-Bsymbolic` ignored its dynamic list](bugs/symbolic-library-ignores-its-dynamic-list.md)
- [Tuning reads installed archives and embedded files anew](bugs/tuning-reads-link-inputs-anew.md)
- [Under two settings of a profile, the last bit of Rust's `powf` still differed](bugs/rusts-powers-differ-under-some-profiles.md)
- [In Rust, each level of a recursion gained the variables of another crate's function](bugs/rust-recursion-gains-another-crates-variables.md)
- [Tuning a library undid its rebuild, opened it to all, and broke its other users](bugs/tuning-a-library-in-place.md)
- [A program that 0.3.0 had tuned gave its old wrong answers](bugs/last-releases-tuning-is-not-refused.md)
- [The handler of a fault in a tuned loop did not see its own thread's stores](bugs/fault-handler-reads-old-values.md)
- [Stores that another thread had buffered changed pages that were read-only](bugs/write-barrier-misses-buffered-stores.md)
- [Sums that the compiler may reorder depended on the budget and on timing](bugs/float-sums-differ-from-run-to-run.md)
- [Tuned code skipped the program's own mutex functions, `memcmp` and `memchr`](bugs/tuned-loop-bypasses-wrapped-mutex.md)
- [A recursive search took 13 times the stack once tuned](bugs/tuned-recursion-overflows-stack.md)
- [Tuning inlined a helper's large buffer into a recursive function](bugs/inlined-buffer-overflows-recursion.md)
- [General versions lost their tail calls](bugs/general-tier-drops-tail-calls.md)
- [Tuning inlined `naked` and `noinline` functions of a program built at `-O0`](bugs/tuning-inlines-naked-and-noinline.md)
- [A strip read keys from a guard page that the program never touches](bugs/prefetch-reads-guard-page.md)
- [Look-ahead read a hole that a shared library's own `munmap` instruction had made](bugs/library-munmap-crashes-look-ahead.md)
- [A stock program that was linked to a tuned library aborted outside a job](bugs/program-linked-to-tuned-library-aborts.md)
- [Outside a job, a tuned library and libgomp could not both be opened](bugs/tuned-extension-cannot-load-beside-libgomp.md)
- [A long inner loop kept a wrong plan to its end](bugs/inner-loop-crawls-unseen-by-governor.md)
- [Under `--governor general`, a loop without a general version kept a wrong plan](bugs/generated-programs-outlast-the-fuzzer.md)
- [A `switch` with several cases to one block could not be tuned](bugs/tune-fails-on-skipping-white-space.md)
- [An inner loop after a caught exception could not be tuned](bugs/tune-fails-on-try-catch-in-loop.md)
- [A program with `--start-group` could not be tuned](bugs/tune-fails-on-grouped-static-libraries.md)
- [Tuning took time cubic in a loop's branches and carried values](bugs/tune-takes-cubic-time.md)
- [Tuning crashed lld if the address of a `target_clones` function was taken](bugs/tune-crashes-on-pointer-to-cloned-function.md)

## Stock programs did not run as they are

- [A rehearsal keeps an orphan alive](bugs/rehearsal-keeps-an-orphan-alive.md)
- [A rehearsal ignores a background step's peak](bugs/rehearsal-ignores-a-background-steps-peak.md)
- [A confined child dies at a call that its filter allows](bugs/confined-child-dies-at-munmap.md)
- [`MADV_HUGEPAGE` trips a forked child's filter](bugs/childs-huge-page-advice-trips-its-filter.md)
- [Short commands halve a job's budget](bugs/short-commands-halve-a-jobs-budget.md)
- [A stray read of a forked child's memory ended the job](bugs/stray-read-raises-a-childs-alarm.md)
- [A signal waits for hundreds of round trips in a planned loop](bugs/signal-waits-for-a-long-chain.md)
- [A job refuses some calls, or ends, where a stock program goes on](bugs/job-refuses-what-a-stock-program-may-do.md)
- [`mremap` failed on a line that was wrongly taken for pinned](bugs/divided-line-is-taken-for-pinned.md)
- [A stopped guardian kept a killed job alive, and a step from its room](bugs/stopped-guardian-keeps-its-estates.md)
- [A forked child that was not dumpable ended its job when it grew](bugs/undumpable-worker-ends-the-job.md)
- [After a worker's runtime had retreated, its children had no heap](bugs/retreated-workers-child-has-no-heap.md)
- [A killed gatekeeper or guardian ends the job](bugs/killed-helper-ends-the-job.md)
- [A killed agent left a local child's copy on the lenders](bugs/dead-agent-leaks-a-local-childs-copy.md)
- [A local child's syncs failed for ever after two lenders had crashed](bugs/local-childs-syncs-fail-for-good.md)
- [A child whose snapshot had become local could never sync](bugs/rescued-childs-syncs-fail-for-good.md)
- [A job ended if a real-time signal had to wait, and the queue of signals was full](bugs/full-signal-queue-ends-a-tuned-job.md)
- [A loop that mapped and unmapped 1 MiB had become 75 times as slow](bugs/mapping-again-zeroes-by-hand.md)
- [A `SIGSEGV` that was sent acted although it was blocked](bugs/blocked-sigsegv-reaches-our-thread.md)
- [A loop that is kept from its cores loses what it has prefetched](bugs/paused-loop-loses-its-sectors.md)
- [A position-independent Go program without cgo crashes](bugs/go-pie-without-cgo-crashes.md)
- [Large thread-local variables crashed a job](bugs/large-thread-locals-crash-the-runtime.md)
- [A script's `$0` was an absolute path](bugs/script-sees-another-name-for-itself.md)
- [A forked child needed etcd after a rolling restart](bugs/child-needs-etcd-after-a-rolling-restart.md)
- [Go 1.26's heap turned local](bugs/go-heap-turns-local.md)
- [`mallinfo` and `M_PERTURB` ignored the far heap](bugs/mallinfo-ignores-the-far-heap.md)
- [One more flag kept a mapping local](bugs/mapping-with-another-flag-stays-local.md)
- [A file in a reservation took lenders' memory](bugs/file-in-reservation-takes-lenders-memory.md)
- [A job could not map addresses that it had just unmapped](bugs/mapping-at-just-freed-address-refused.md)
- [An orphan's heap outstayed its orphan](bugs/orphans-heap-outstays-its-orphan.md)
- [SIGTERM did not end a fork that waited for the lenders](bugs/fork-in-an-outage-ignores-sigterm.md)
- [A job ended if the lenders had no room for a snapshot's old bytes](bugs/no-room-for-a-snapshot-ends-the-job.md)
- [The allocator's bitmaps took a tight job over its budget](bugs/bitmaps-take-a-tight-job-over-its-budget.md)
- [A child that could not start our threads ended its job](bugs/child-without-room-for-threads-ends-the-job.md)
- [A fork ended the job if another thread took every free descriptor](bugs/fork-loses-a-race-for-descriptors.md)
- [Julia hung once its heap had outgrown the budget](bugs/julia-hangs-once-its-heap-pages.md)
- [Forked children froze while their parent was stopped](bugs/stopped-parent-freezes-its-children.md)
- [A script could not set its limits, and did not see them](bugs/script-cannot-set-its-limits.md)
- [A step without far memory had a job's limits](bugs/small-step-has-a-jobs-limits.md)
- [`xargs` cut its list at other places in a job](bugs/exec-takes-more-arguments-than-stock.md)
- [In a container, what a worker wrote over inherited memory stayed local](bugs/workers-adopt-nothing-without-mbind.md)
- [A job of many threads and forks once took 69 MiB in a budget of 64](bugs/relay-race-exceeds-its-budget.md)
- [Maxima aborted at its start](bugs/moved-break-crashes-maxima.md)
- [Open MPI's ranks crashed](bugs/open-mpi-ranks-crash.md)
- [A pool of forked workers broke when their parent changed its heap](bugs/pandas-process-pool-breaks.md)
- [A forked child that dropped root kept a thread that was root](bugs/forked-child-keeps-root-thread.md)
- [A forked child that ended by the system call `exit` lived on](bugs/forked-child-never-ends.md)
- [A `fork` on a far stack killed the child](bugs/fork-from-fiber-kills-child.md)
- [A child that a signal's handler had forked died in the access that it returned to](bugs/child-of-a-handler-dies-in-an-access.md)
- [A bare `fork` in a forked child made a process without a heap](bugs/bare-fork-in-child-segfaults.md)
- [A program with mimalloc or TBB's proxy deadlocked](bugs/mimalloc-program-deadlocks.md)
- [A program linked with `-ljemalloc` gave one allocator's blocks to another](bugs/jemalloc-program-segfaults.md)
- [`free` through a handle on the C library, or under `RTLD_DEEPBIND`, aborted the job](bugs/free-by-libc-handle-aborts.md)
- [A fiber on a far stack faulted inside glibc's `malloc`, whose lock the fault's handler needed](bugs/fiber-deadlocks-in-glibc-malloc.md)
- [A program with tcmalloc got no far memory](bugs/tcmalloc-program-stays-local.md)
- [With the lenders full, jemalloc was granted local memory without limit](bugs/full-cluster-falls-back-on-sbrk.md)
- [The first call of a stand-in called `dlsym`](bugs/first-mutex-call-deadlocks-dlopen.md)
- [Threads that were given stacks from the heap through one attribute object ran on the same stack](bugs/threads-share-one-stack.md)
- [The runtime wrote its messages to descriptor 2, whatever that had become](bugs/message-lands-in-data-file.md)
- [`mmap` ignored the address that a program asked for, so Java with ZGC could not start](bugs/java-zgc-cannot-start.md)
- [A guard page outlasted its block in the local pool](bugs/freed-guard-page-stays-protected.md)
- [The auxiliary vector behind the environment looked empty](bugs/auxiliary-vector-looks-empty.md)
- [A job that only forked was ended as if a device held its memory](bugs/fork-and-exec-ends-job-as-pinned.md)
- [One direct read into scattered pages ended a job](bugs/scattered-direct-read-ends-job.md)
- [SIGUSR1 to all of a job's processes killed the gatekeeper, and so the job](bugs/signal-to-all-processes-ends-job.md)
- [`dlopen` and `mlock` failed at random under a timer, in a job and in its children](bugs/gated-calls-fail-with-eintr.md) \*
- [A seccomp filter against `process_vm_readv` was accepted, and then killed the job](bugs/sandbox-without-debug-calls-kills-job.md)
- [SIGSTOP did not stop a job that had a thread at the gate](bugs/sigstop-leaves-job-unstopped.md) \*
- [A sync returned 0 for heap that no lender held](bugs/sync-skips-part-of-the-heap.md)
- [A sync skipped a small pool, or one for which there was no room](bugs/sync-skips-a-small-pool.md)
- [A sync that could not save sectors ended the job](bugs/sync-of-sectors-ends-job.md)
- [Grown, read-only and executable mappings stayed local, beyond the budget](bugs/mappings-escape-budget-and-capacity.md) \*
- [A budget larger than the machine was followed](bugs/budget-beyond-the-machine.md)
- [Kept fields did not leave when the rest of the process grew](bugs/kept-fields-hold-the-budget-up.md)
- [A partition took a job over its budget when its lenders were cut off](bugs/partition-exceeds-budget-when-lenders-go.md)
- [Replies and writes that waited in sockets took a job over its budget](bugs/budget-exceeded-by-socket-buffers.md)
- [Rehearsals, links and tunings kept their files where every user could read them](bugs/rehearsal-output-readable-by-all-users.md)
- [gdb showed old values in a live job, and zeros in some cores, without a word](bugs/debugger-shows-false-values.md) \*
- [`farside rehearse` gave a one-line numpy job too small a cluster](bugs/rehearse-fails-on-plain-numpy.md)

## Jobs stalled or were refused in a cluster that could serve them

- [A resize gave away a reservation](bugs/resizes-give-away-a-reservation.md)
- [Ended jobs are called one by one](bugs/ended-jobs-are-called-one-by-one.md)
- [A restored etcd forgot a cancellation](bugs/restored-etcd-forgets-a-cancellation.md)
- [A rerun and another job both got the last of a quota](bugs/rerun-exceeds-the-quota.md)
- [A job in the queue ends with its agent](bugs/waiting-job-dies-with-its-agent.md)
- [A `qsort` of wide rows crawls](bugs/qsort-of-wide-rows-crawls.md)
- [A drain or a resize took what a job had reserved](bugs/drain-ignores-an-unused-reservation.md)
- [A restored etcd brought back an ended job's reservation](bugs/restored-etcd-revives-a-reservation.md)
- [A large cluster kept an overloaded etcd from catching up](bugs/large-cluster-keeps-etcd-behind.md)
- [A job that scatters its writes stands still for most of a repair](bugs/scattered-writes-wait-for-the-whole-repair.md), which is open
- [On crowded cores an injected latency of 20 µs took 8 ms](bugs/injected-latency-crawls-on-crowded-cores.md)
- [A command failed while etcd's leader hung](bugs/paused-etcd-leader-fails-commands.md)
- [A job outlasted its `--reserve-timeout` while etcd was down](bugs/reserve-timeout-hangs-without-etcd.md)
- [Silent lenders kept a job beyond its `--reserve-timeout`](bugs/silent-lenders-outlast-reserve-timeout.md)
- [A killed agent took its job's status with it](bugs/killed-agent-loses-the-status.md)
- [A healthy lender stayed out of the list](bugs/living-lender-stays-unlisted.md)
- [`rehearse` and `doctor` passed what would fail](bugs/rehearse-and-doctor-pass-what-fails.md)
- [A growth log kept freed blocks from the heap, until allocations were refused](bugs/growth-log-hoards-freed-blocks.md)
- [Threads that had finished their rounds kept their sockets for good](bugs/sleeping-threads-keep-their-sockets.md)
- [The room for repair did not return to a full cluster while a job was suspended](bugs/suspended-job-keeps-promises-without-room.md)
- [A job copied slabs back to a lender that moved no data, and its writes waited behind each copy](bugs/writes-stand-still-behind-copies-to-a-bad-lender.md)
- [A job that only read never gave up a lender that moved no data](bugs/lender-that-moves-no-data-stalls-readers-for-good.md)
- [A lender that was cut off from the others all but stopped a job that wrote](bugs/lender-cut-from-lenders-all-but-stops-writer.md)
- [Replacing a dead lender did not bring back the room for repair](bugs/replaced-lender-leaves-no-room-for-repair.md)
- [A lender's orderly stop refused allocations that its crash did not](bugs/graceful-lender-stop-refuses-allocations.md)
- [A job in a container kept its far memory for an hour after a normal exit](bugs/job-in-container-leaks-far-memory.md)
- [A suspended job lost its reservation, and was barred by lenders that it had not used yet](bugs/suspended-job-banned-by-lenders.md)
- [`farside cancel` reported success for a job that still ran](bugs/cancel-succeeds-while-job-runs.md)
- [A suspended job stopped counting towards its owner's quota](bugs/quota-exceeded-beside-suspended-job.md)
- [An old backup of etcd made an empty cluster refuse allocations](bugs/etcd-old-disk-refuses-allocations.md)
- [An `exec` while etcd was down ended the job](bugs/exec-without-etcd-ends-job.md)
- [Without etcd, a refusal waited the whole timeout for a vanished lender](bugs/refusal-waits-whole-timeout-without-etcd.md)
- [A drain was accepted, and never ended](bugs/drain-accepted-never-ends.md)
- [A job was refused half of its reservation](bugs/reserved-job-refused-without-any-fault.md)
- [A cluster with several lenders on each host refused arrays that fitted](bugs/racks-refuse-arrays-that-fit.md)
- [168 MiB of 192 were refused if the larger job asked first](bugs/allocation-refused-by-order-of-requests.md)
- [Lenders that joined a full cluster could not be used up](bugs/allocation-refused-after-lenders-join.md)
- [Once tuned, a program of 23 MiB reserved 768 MiB](bugs/tuned-small-program-fills-the-cluster.md)
- [A tuned program reserved 420 MiB for a heap of 2 MiB](bugs/tuned-small-heap-reserves-too-much.md)
- [One job's extra copies made another job's allocation fail](bugs/allocation-refused-for-another-jobs-extra-copies.md)
- [A reservation waited for another job's extra copies](bugs/reservation-waits-for-another-jobs-extra-copies.md)
- [A drain was refused for copies that had been abandoned](bugs/drain-refused-after-healed-partition.md)
- [After a loss, a job took memory that was held for another's reservation](bugs/allocation-takes-reserved-room-after-loss.md)
- [`farside status` printed the control codes in a job's name](bugs/job-name-injects-terminal-escapes.md)
- [Doctors that ran at once blamed a healthy network](bugs/doctors-at-once-report-a-broken-network.md)
- [A lender whose log nobody read stood still](bugs/full-log-pipe-stops-a-lender.md)

## Suspected then, or found while mending the others

- [A dead machine's connection outlasted keepalive](bugs/dead-machines-connection-lingers.md)
- [`make-config` set flags that etcd is removing](bugs/etcds-experimental-flags-are-going.md)
- [A count in a damaged profile overflowed the planner](bugs/damaged-profile-overflows-the-planner.md)
- [A rehearsal compared unfinished files, and misjudged budgets](bugs/rehearsal-misjudges-scripts.md)
- [Children took a full job over its budget](bugs/children-take-a-full-job-over-its-budget.md)
- [A test demanded that a step get its share before it had filled its heap](bugs/step-outruns-its-share.md)
- [The short checker failed once beside the pool of tests](bugs/short-checker-failed-beside-the-pool.md)
- [After a downgrade, a newly tuned program ends with 127](bugs/new-tuning-ends-with-127-after-a-downgrade.md)
- [A lender that was away for over an hour listed an ended job again](bugs/lender-misses-the-notice-of-an-exit.md)
- [IPv6 hosts gave bad URLs, and a name could be advertised as loopback](bugs/addresses-that-no-other-machine-can-use.md)
- [Each of etcd's elections prolonged every entry](bugs/elections-prolong-entries.md)
- [With another secret `--history` said that no job had ended](bugs/new-secret-empties-the-history.md)
- [A quota was two bytes, or was ignored](bugs/quota-is-misread.md)
- [A gather pinned a column that it could not keep](bugs/gather-pins-what-it-cannot-keep.md)
- [A suspended job lost its heap if its connections broke once](bugs/suspended-job-loses-heap-after-short-outage.md) \*
- [A job whose standard error was a full pipe repaired nothing](bugs/full-stderr-pipe-stops-repair.md)
- [Shrinking one of three lenders gave away the room for repair](bugs/shrinking-one-of-three-leaves-no-room-for-repair.md)
- [After a loss, a job was granted the room for another job's reservation](bugs/loss-beside-a-reservation-overcommits.md)
- [During a drain, another job's reservation was counted twice](bugs/drain-beside-a-reservation-refuses-allocations.md)
- [Beside a used reservation, no slabs moved to make room](bugs/no-room-is-made-beside-a-used-reservation.md)
- [Two reruns that started together could both run](bugs/two-reruns-both-run.md)
- [Jobs that allocated at once after a loss got more than could be repaired](bugs/racing-jobs-overcommit-after-a-loss.md)
- [A third lender took reserved memory away](bugs/joining-lender-breaks-a-reservation.md)
- [A crash beside a drained lender made allocations fail](bugs/first-crash-during-a-drain-refuses-allocations.md)
- [Small blocks that were freed kept their far memory](bugs/freed-pool-keeps-its-far-memory.md)
- [A write to a hot slab timed out although its lenders were replying](bugs/reply-between-losses-is-overlooked.md)
- [A write timed out because crowded lenders shed the connections that it came to](bugs/shed-connection-counts-against-a-new-write.md)
- [Cancelling a thread that waited for a mutex aborted the process](bugs/cancelling-a-mutex-wait-aborts.md)
- [A forked child hung for ever when the gatekeeper had run out of descriptors](bugs/child-hangs-when-gatekeeper-lacks-descriptors.md)
- [A bare `madvise` by the child of a `vfork` left old data, and a bare fork there crashed](bugs/child-in-the-same-memory-goes-round-the-gate.md)
- [A forked child waited for ever for a page from a job that had been killed](bugs/child-hangs-when-job-is-killed.md)
- [A seccomp filter was accepted, and then killed the job or its forked child](bugs/filter-kills-forked-child.md)
- [A few hundred forked children, or a full table of descriptors, ended the job](bugs/many-children-exhaust-descriptors.md) \*
- [Descendants of another user could end the job by using up the gatekeeper's descriptors](bugs/unprivileged-child-ends-job.md)
- [`mremap` of far memory failed in a forked child](bugs/mremap-fails-in-forked-child.md) \*
- [After one thread had exited, the others ran on, and could change the job's status](bugs/threads-run-on-after-exit.md)
- [An exit hung on the allocator's lock, which a halted thread held](bugs/exit-hangs-on-a-halted-threads-allocator-lock.md)
- [An exit killed the job if another thread's stack was nearly full](bugs/exit-overflows-another-threads-stack.md)
- [An exit killed a job whose filter allowed only some calls of `kill`](bugs/exit-calls-kill-under-a-filter.md)
- [A job that had exited was killed by its own `alarm`](bugs/signal-kills-a-job-that-has-exited.md)
- [A static program that a job had started could hang in `exit`, and its large `mmap`s failed](bugs/static-child-hangs-at-exit.md)
- [Changing ids in two threads, or under a seccomp filter, ended a job](bugs/changing-ids-in-threads-aborts.md)
- [After a stop, a handler's bare `mremap` returned the mapping of the call that it had interrupted](bugs/handler-takes-a-withdrawn-verdict.md)
- [A block that `realloc` had shrunk kept all of its far memory](bugs/shrunk-block-keeps-its-far-memory.md)
- [Memory that was given back beside some in use stayed reserved](bugs/freed-memory-keeps-its-slabs.md) \*
- [Rounded sizes broke the rule for sizing a cluster](bugs/rounded-sizes-break-the-sizing-rule.md) \*
- [A mapping that had lost its end needed twice its room to grow](bugs/cut-mapping-needs-double-room-to-grow.md) \*
- [A job that had been granted nothing kept room for its pool](bugs/refused-job-keeps-room-for-its-pool.md)
- [A job would have ended at its 2^32nd slab](bugs/panic-after-four-billion-slabs.md)
- [A Python job that had lost its lenders neither went on nor ended](bugs/refusals-each-wait-a-timeout.md)
- [The runtime's `libm` got ahead of a library's own maths library](bugs/runtimes-libm-replaces-the-librarys-own.md)
- [The runtime called a program's own `unlink`, and read its frozen clock](bugs/programs-own-function-is-called-by-the-runtime.md)
- [A linked library's wrapper of `close` or `mmap` was skipped](bugs/linked-librarys-close-is-skipped.md)
- [A job that was submitted during a lender's restart ended with 78](bugs/reservation-refused-for-good-during-a-restart.md)
- [`farside resize ADDRESS 32` emptied the lender](bugs/resize-without-a-unit-empties-a-lender.md)
- [`SIGSTOP` did not stop a job whose thread did I/O on far memory](bugs/job-does-not-stop-while-a-thread-writes-a-file.md) \*
- [`SIGSTOP` does not stop a thread in a bare `mremap`](bugs/sigstop-waits-for-a-bare-mremap.md) \*
- [A job that waited for its lenders in a sync or in `malloc` ignored `SIGTERM`](bugs/waiting-sync-or-malloc-ignores-sigterm.md)
- [After a failed sync, an atomic update in a tuned job spun for ever](bugs/atomics-spin-after-a-failed-sync.md)
- [A job ended with status 78 if a large forked child waited for the end of its output](bugs/forked-logger-waits-for-the-jobs-output.md)
- [A worker's start crashed it, or ended the job](bugs/worker-starts-beside-other-threads.md)
- [A forked child that ended a few threads crashed under jemalloc or tcmalloc](bugs/child-with-threads-crashes-under-jemalloc.md)
- [A drain counted as a loss, so the first crash could end a job](bugs/drain-counts-as-a-loss.md)
- [Two hosts needed more memory than the rule of sizing says](bugs/two-hosts-need-more-memory.md)
- [Some full clusters never regained their room for repair](bugs/room-for-repair-does-not-return.md) \*
- [In rare seeds, a full cluster lost its room for repair](bugs/full-clusters-lose-their-room-for-repair.md)
- [Beside a used-up reservation, the room for repair does not return](bugs/room-for-repair-does-not-return-beside-a-reservation.md) (open)
- [`py-spy dump` hangs, and holds up the job](bugs/py-spy-freezes-the-job.md) (open)
- [A job that started while a small lender was away was refused early](bugs/absent-third-lender-refuses-early.md)
- [A small allocation was refused while a lender restarted](bugs/allocation-refused-during-a-restart.md)
- [A silent job was unlisted once etcd had lost its data](bugs/silent-job-unlisted-after-etcd-is-wiped.md)
- [A job that is killed together with its agent keeps its memory for the grace](bugs/killed-container-keeps-its-memory.md) \*
- [A program that crashed in a container kept its memory](bugs/crash-in-a-container-keeps-its-memory.md) \*
- [Evening out took other jobs' standbys](bugs/evening-out-takes-other-jobs-standbys.md)
- [After a crash, a write waits for its slab's repair](bugs/writes-wait-for-a-repair.md) \*
- [The child of `daemon` died without a word, and the job ended with status 0](bugs/daemon-loses-its-child.md)
- [A handler that was set through a second C library, or a private name, had no stand-in](bugs/second-c-library-ends-a-tuned-job.md)
- [Several stand-ins treated bad arguments otherwise than the C library](bugs/stand-ins-differ-from-glibc.md)
- [Evicting an inaccessible page ended the job under `proc_mem.force_override=never`](bugs/protected-pages-need-proc-mem.md)
- [Moving part of a huge page could hang the job, and whoever looked at it](bugs/moving-part-of-a-huge-page-hangs.md) \*
- [Eviction hid writes from a collector that uses soft-dirty bits](bugs/soft-dirty-bits-are-lost.md) \*
- [Direct I/O on a network file system could land in an evicted page](bugs/direct-io-by-unseen-routes.md) \*
- [Where `mbind` is forbidden, a direct read could land in an evicted page](bugs/closed-direct-read-goes-unseen.md)
- [An executable page that the kernel referred to was replaced by a copy](bugs/referenced-executable-page-is-copied-back.md)
- [A job that kept or dropped capabilities, and then changed its user, was aborted](bugs/dropping-privileges-with-capabilities-aborts.md)
- [A prefetch that failed ended a job that might never have read that line](bugs/failed-prefetch-ends-job.md) \*
- [A tuned loop kept values that a fault's handler had changed](bugs/fault-handler-changes-loaded-values.md)
- [A file with `target_clones` lost its place and its archive in the second link](bugs/file-with-clones-loses-its-place.md)
- [A write that kept a line's CRC was lost](bugs/fingerprint-is-a-crc.md)
- [A large, fragmented lender could use up its process's mappings](bugs/fragmented-lender-runs-out-of-mappings.md)
- [`-masm=intel` with assembly outside a function did not build](bugs/intel-assembly-does-not-build.md)
- [Assembly in Intel's syntax was tuned as AT&T's](bugs/intel-assembly-that-also-parses-as-att.md)
- [Tuning read an `.incbin` file again, and so could change what a program embeds](bugs/included-binary-file-is-read-again.md)
- [What `objcopy` had done to an object was lost, tuned or not](bugs/object-edited-by-objcopy-is-built-from-stale-bitcode.md)
- [A library that called `farside_sync` did not load outside a job](bugs/library-that-syncs-cannot-load-outside-a-job.md)
- [After a `siglongjmp` out of `fopen`, all of that thread's allocations stayed local](bugs/jump-out-of-fopen-keeps-heap-local.md)
- [After `chroot` and `pthread_exit` on the main thread, a job never ended](bugs/last-thread-after-chroot.md)
- [A lender accepted a capacity that left no room for its buffers](bugs/lender-buffers-exceed-its-limit.md)
- [A job that had used up its mappings ended with status 78](bugs/full-map-count-ends-job.md)
- [A job that the cache could not keep going ended with status 71](bugs/broken-job-ends-with-71.md)
- [A job whose descriptors were closed unseen could end with a panic](bugs/broken-job-panics-with-134.md)
- [A request to a hot slab was given up after one lost connection to each of many lenders](bugs/losses-on-many-lenders-end-a-request.md)
- [One connection that reached the wrong lender made a job give up a living one for good](bugs/misrouted-connection-loses-living-lender.md)
- [A moving `realloc` could run out of frames](bugs/moving-realloc-runs-out-of-frames.md)
- [A long outage that was over counted towards the timeout of the next](bugs/old-outage-counts-towards-the-next.md)
- [A write through `/proc/PID/mem` or `ptrace` could land in a page that had left](bugs/remote-write-lands-in-an-evicted-page.md)
- [A repair that moved no data held writes far beyond the timeout](bugs/repair-without-large-packets-outlasts-the-timeout.md)
- [After a lender had been resized, the first crash ended a job](bugs/shrink-lets-job-overcommit-and-one-crash-ends-it.md)
- [Connections without the secret could take a lender's descriptors, or much memory](bugs/silent-strangers-fill-a-lender.md)
- [`--stats FILE` wrote through a symbolic link at `FILE.part`](bugs/stats-draft-follows-links.md)
- [A cycle with two ways in ran without a poll](bugs/tangled-cycle-never-hears-signal.md)
- [Tuning failed on a library that was built with debug information](bugs/tune-fails-on-library-with-debug-information.md)
- [`farside tune` printed LLVM's warnings about loops that it could not vectorise](bugs/tune-prints-vectoriser-warnings.md)
- [Tuning refused a C++ library that had an `extern "C"` inline function](bugs/tune-refuses-library-with-inline-c-function.md)
- [The second link's constructors were not compared in a stripped file](bugs/stripped-constructors-not-compared.md)
- [A panic in the pass failed the whole tuning](bugs/panic-in-the-pass-fails-the-tuning.md)
- [`explain` showed old lines for a plan that was kept across edits](bugs/kept-plan-shows-old-lines.md)
- [A tuned recursion overflowed a stack that the program provides](bugs/tuned-recursion-overflows-a-fiber.md)
- [A recursion between two files had larger frames, even untuned](bugs/recursion-between-files-grows.md)
- [A recursion whose cycle cannot be seen can overflow a fiber's stack](bugs/unseen-recursion-overflows-a-fiber.md) \*
- [Tuning Lua did not end](bugs/tuning-an-interpreter-does-not-end.md)
- [A tuned library crashed in a process that had no runtime](bugs/tuned-library-crashes-outside-a-job.md)
- [`-fveclib=libmvec` was lost at the second link](bugs/vector-library-dropped-at-second-link.md)
- [`farside-cc` refused some options that clang takes](bugs/some-compiler-options-are-refused.md) \*
- [A write during a repair left the job with one copy that could be read](bugs/write-during-repair-has-one-copy.md)
- [`farside cancel` also ended another owner's job](bugs/cancel-kills-another-containers-job.md)
- [`farside cancel` could not end a container's first process](bugs/cancel-cannot-end-a-containers-first-process.md) \*
- [Lenders grew back into the same spare memory, and the kernel killed the machine's own work](bugs/lenders-grow-back-together-and-kill-the-machines-work.md)
- [A paused member of etcd removed a restarted lender from the roster](bugs/paused-etcd-member-unlists-restarted-lender.md)
- [After 27,000 exits in an hour, nobody could read the directory](bugs/an-hour-of-short-jobs-breaks-the-directory.md)
- [A job was refused because the last one's agent still had the metrics port](bugs/next-job-refused-for-the-metrics-port.md)
- [Installing Farside again ended the jobs that were waiting](bugs/reinstalling-ends-waiting-jobs.md)
- [Installing another version ended a job at its next `exec`](bugs/upgrade-ends-a-job-at-its-exec.md)
- [A program with a sanitizer crashed or hung, and was not refused](bugs/sanitizer-crashes-a-job.md)
- [A resize and a drain were undone when etcd lost its data](bugs/resize-is-undone-when-etcd-loses-its-data.md)
- [A waiting job started under the quota of the time of its submission](bugs/waiting-job-keeps-an-old-quota.md)
- [A job did not say that some lenders had another version](bugs/job-does-not-name-a-version-mismatch.md)
- [A pause of etcd shuffled the queue](bugs/queue-is-shuffled-by-a-pause-of-etcd.md)
- [A reservation that no longer fitted the cluster held up the queue for ever](bugs/impossible-reservation-blocks-the-queue.md)
- [`farside doctor` passed lenders that were cut off from etcd](bugs/doctor-passes-lenders-without-leases.md)
- [A drain that stood still raised no alert](bugs/stalled-drain-raises-no-alert.md)
- [`farside rehearse` gave a piped input only to the first run](bugs/rehearse-drains-a-piped-input.md)
- [Two drains that started together were both accepted, with room for one](bugs/two-drains-at-once-are-both-accepted.md)
- [Threads that raced with plain stores left a slab's two copies different for good](bugs/racy-stores-leave-two-different-copies.md)
- [A twin could not read a page that a fault had mapped](bugs/twin-is-blind-to-faulted-pages.md)
- [The index of an arena's lists stopped short once the arena had a gap](bugs/list-index-stops-at-a-gap.md)
- [A sync hung while the job's link passed reads and reset large writes](bugs/sync-hangs-while-reads-pass-and-writes-are-reset.md)
- [`farside status` said that data had one copy while a lender was drained in good order](bugs/status-sees-one-copy-during-an-orderly-restart.md)
- [One crash ended a job whose lenders could not reach each other](bugs/sync-confirms-beside-a-lender-that-cannot-be-copied.md)
- [A drain of a full cluster stood still at its last slab](bugs/drain-stands-still-at-its-last-slab.md)
- [In rare seeds, the drain of a full cluster stood still](bugs/full-clusters-drain-stands-still.md)
- [A job gave up its standbys for memory that no loss had taken from it](bugs/second-host-counts-as-a-loss.md)
- [A job crashed if a draining lender appeared while it was making room](bugs/lender-that-drains-during-a-survey-crashes-job.md)
- [A first sync took 20 s to fail, whatever its timeout](bugs/first-sync-outwaits-its-timeout.md)
- [A job that used its reservation took other jobs' room as well](bugs/used-reservation-is-counted-twice.md)
- [A `staticlib` from `cargo farside` cannot be linked by GNU ld](bugs/rust-staticlib-cannot-be-linked-by-gcc.md) (open)
- [A program's own guard on its stack trips earlier once tuned](bugs/programs-own-stack-guard-trips-once-tuned.md) \*
- [The demo failed on a busy machine](bugs/demo-fails-on-a-busy-machine.md)
- [A tuned library gained nothing on its caller's arrays](bugs/callers-arrays-are-never-tuned.md)
- [An ended `farside tune --packages` left a script stopped, or builds running](bugs/ended-tuning-leaves-processes-behind.md)
- [scipy's recipe ignored a compiler that failed](bugs/scipys-recipe-ignores-a-failed-compiler.md)
- [A tuned numpy differed from its wheel](bugs/tuned-numpy-differs-from-its-wheel.md)
- [A job hung if a line changed its rank within one tick of the clock](bugs/line-stays-in-its-old-queue.md)
- [An untuned partition wrote five times as much as it used to](bugs/many-cursors-make-tables.md)
- [A mapped file kept a job over its budget](bugs/mapped-file-keeps-a-job-over-its-budget.md)
- [Strands outgrew the budget's slack when many threads began at once](bugs/strands-outgrow-the-slack.md)
- [A drain dropped a patch whose sources were only away](bugs/drain-drops-a-patch.md) \*
- [A finished patch kept its notes](bugs/finished-patch-keeps-its-notes.md)
- [A paused lender's copy was spoilt, and two deaths then lost the slab](bugs/paused-lenders-copy-is-spoilt.md) \*
- [A suspended job's stale copy was never refreshed](bugs/stale-copy-is-never-refreshed.md)
- [A crashed job could hang in its goodbye](bugs/crash-hangs-in-its-goodbye.md)
- [Late reads flooded a full link with probes](bugs/late-reads-flood-a-link-with-probes.md)
- [A loop got no plan if its table lived between two snapshots](bugs/brief-block-gets-no-plan.md)
- [A loop that was trained to copy between two arrays crawled within one](sections-tangles.md#appends)
- [A healthy lender was called far slower than the others](bugs/healthy-lender-is-called-slow.md)
- [The patch of a released slab held up a drain](bugs/released-patch-holds-up-a-drain.md)
- [A wrong plan crawled wherever round trips were slow](bugs/wrong-plan-crawls-on-slow-round-trips.md)
- [Pools of forked workers crawled, and could pass their budget in silence](bugs/far-workers-thrash-in-a-small-budget.md)
- [Under `--as-needed`, libraries loaded in another order](bugs/as-needed-libraries-load-in-another-order.md)
- [Under LTO, `--as-needed` keeps a library that the stock link drops](bugs/lto-keeps-a-library-that-stock-drops.md)
- [The bitcode of an earlier release's objects was trusted](bugs/old-objects-are-trusted.md)
- [Tuned frames overran a nearly full fiber](tuned-frames-on-fibers.md) \*
- [A tuned job printed `nan` for `-nan`, and differently in each run](bugs/tuned-nan-has-another-sign.md) \*
- [A forked child ended a job that woke without etcd](bugs/forked-child-ends-a-job-that-wakes-without-etcd.md)
- [A refused repair outdated the lenders' clones, for ever](bugs/refused-repair-outdates-the-lenders-clones.md)
- [An orphan's sync fails beside one unreachable lender](bugs/orphans-sync-fails-beside-one-unreachable-lender.md) (open)
- [Rare seeds of the simulator failed](bugs/rare-seeds-of-the-simulator-fail.md)
- [A command that was suspended in a handshake failed](bugs/suspended-command-fails-in-a-handshake.md)
- [A refusal beside a suspended job takes minutes](bugs/refusal-beside-a-suspended-job-takes-minutes.md)
- [A job was refused its reservation if a lender died before the job had heard from it](bugs/lender-dies-before-a-reserved-job-hears-it.md)
