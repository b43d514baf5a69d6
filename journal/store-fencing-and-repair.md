# Failover: one kind of change, and suspicion that is never fatal

**The problem.** A job must go on when a lender dies or falls silent, on networks from 20 µs to milliseconds and on machines so
crowded that a healthy lender is silent for longer than a dead one takes to notice. No timeout is right for all of these, so a wrong
verdict has to be harmless. The argument for the answers is at the top of `crates/store/src/protocol/mod.rs`.

| Question | Chosen | Rejected, on paper |
|---|---|---|
| When does a silent copy stop counting? | When two others are complete. Until then the slab takes no writes, so the copy stays good, and a lender that returns only needs a fence. | Dropping it at the verdict: with no room for repair, or a second failure, that throws away good data. |
| A write whose connection broke may land late. | The slab gets a new epoch before the write goes again: a repair without the copy. | Sequence numbers for each channel on each lender: more state, and a second mechanism. |
| Likewise a command. | Sessions are numbered, and a lender obeys only the newest. | Epochs on commands: they leave a late `Reserve` to leak. |
| Who suspects? | The control thread alone, after a ping. Channels only report quiet. | Each channel: one that nobody pumps would accuse a healthy lender. |
| How long? | Four times the slowest recent answer, from 400 ms to 10 s, on a clock that skips the time in which the job itself did not run. | A setting. |
| Writes during a copy | Held. | Sending them to the new copy too: it would need to know which bytes are newer than the pull's. |

**Measured** with `cargo bench -p farside-store -- fault`: 12 lenders, 1 GiB of copies lost in slabs of 64 MiB, and one thread
writing to random slabs. Three runs each, on cores that nothing else was given, of a busy machine.

| | longest stall | mark | two copies again after | mark |
|---|---|---|---|---|
| killed | 92-103 ms | 250 ms | 0.59-0.75 s | 2 s |
| paused | 551-562 ms | 1 s | 1.00-1.24 s | 2 s |

At first a source ran any two pulls at once, and a slab that a write was waiting for queued behind both: stalls of 186-265 ms for a
kill, though on crowded cores. Now a source keeps its second pull for such a slab.

**Limit.** An object is striped over fixed pairs, so the copies that one lender loses of it all come from one partner, at what one
connection carries. A job that has writes waiting for *every* lost slab at once waits for the whole repair, not for one slab's.
