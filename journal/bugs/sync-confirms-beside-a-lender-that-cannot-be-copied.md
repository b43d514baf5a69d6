# One crash ended a job whose lenders could not reach each other

**Status:** mended.

- **Found by:** a tester who followed leads from reading the code.
- **How it showed:** one of three lenders had no route to the others, and the job reached all. Syncs returned 0, rightly, as there were two copies.
  At the next crash no repair could succeed, and the job ended with status 69. A drain stood still likewise. No answer was wrong.
- **Cause:** copies went only from lender to lender. The rule: a job needs no path but its own.
- **Fix:** after a pull has failed, the job [carries the copies](../../crates/store/src/protocol/coordinator/detours.rs) between those lenders for ten seconds or more, and says so. It fetches pieces of 16 KiB in its session
  with the source, and delivers them in its session with the target. The fences, the epoch and the room are the pull's own. A piece is fetched only once the target expects it,
  and so notes the writes that overtake it; a drain's writes therefore go on. If the job's way fails too, a pull is tried next. `farside doctor` still tests the paths.
- **Tests:** the store's `faults`: `a_crash_is_survived_although…`, which was the expected failure, and `the_job_carries_every_byte…`. In the simulator, `repairs_and_drains_end_although…`
  severs lenders for good, beside all other faults. The checker's `lenders-apart` kills and drains on real processes, and `terminated-while-apart` sends SIGTERM. The plant `carried-piece-is-fetched-too-soon` shows that the simulator sees a wrong order.
- **Cost:** version 14 of the protocol. A carried copy crosses the job's link twice, on one thread, with at most four copies and 1 MiB on their way; one of 260 MiB took 2 s through the tests' proxies.
  One or two pulls must fail first, and again when that time is over. That takes a second or two each, or a quarter of `--unreachable-timeout` if only large packets are lost.
  A pull that fails by accident sends that pair's copies the slow way too.
- **Attempts to break it:** of the doctor, a tester's notes: it is right on 20 healthy lenders with TLS, and with one drained or paused. Eight or twelve doctors at once
  overran a lender's 64 probes (find: [doctors-at-once-report-a-broken-network](doctors-at-once-report-a-broken-network.md)).
  A tester's notes: With lenders cut off from each other for good, or pair by pair and one way at a time, about 350 crashes, drains and SIGTERMs (some with resets, pauses
  or a second crash in mid-drain) under self-checking writers lost nothing, nor did 82 faults of the checker, two tours among them, with the strikes aimed at carried
  pieces. Repairs also ended over a 10 Mbit/s link, without large packets between lenders, and on 24 lenders, within the budget. It held.
