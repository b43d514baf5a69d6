# `farside status` called safe data at risk, and rolling restarts stalled

**Status:** mended, by [one design](../risks-count-lost-hosts.md), which has the costs.

Tests from outside found all of these. `/ready` and `doctor` had the same figure. The end-to-end tests are in `tests/e2e/tests/cluster/false_alarms.rs`, and each plant is caught by the simulator.

| How it showed | Cause | Fix | Test, and plant |
|---|---|---|---|
| All data was at risk while a rerun waited | No lender knew the rerun, and its agent told no size | A job without far memory is not doubted for that. Its agent answers 0, and it is listed as `waiting` | `a_rerun_is_listed_as_waiting…`, `unknown-job-is-always-in-doubt` |
| Two lenders that died long ago put a silent job in doubt | A lender that was struck off still counted for every job | Not if its port refuses, or the job does without it | `lenders_that_hung_before…`, `lenders_that_die_in_turn…`, `long-lost-lender-counts-for-new-jobs` |
| Memory that was freed just before a suspension awaited repair for ever | The stale listed size was compared with the reports | No size is compared below two lost hosts | `memory_that_a_job_has_freed…`, `stale-size-passes-for-a-loss` |
| 551 GB were at risk when an empty lender stopped during the command | One failed answer made all reports count as empty | The judgement begins again with the others | `stopping-lender-empties-all-reports` |
| A running job behind a firewall stayed in doubt after two repaired crashes | Only a call to its agent could clear it | The agent lists the lenders that it does without | `a_job_lists_the_lost_lenders…`, `job-behind-a-firewall-stays-in-doubt` |

A check from outside also saw `same_host_bytes` at 6 MiB for under a second. By reading, a third copy was seen just before its fence: that figure got no second look, as `under_replicated_bytes` does.
It is part of that one, and is now bounded by it. No test shows this.
