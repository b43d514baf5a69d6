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

## A slow lender is not a dead one

Once a write is in its socket, a job sees nothing of it until the reply. Forty writes of 2 MiB share a 50 Mbit/s link
fairly, so all end together, after 13 s; each connection was given up before that, began again, and the jobs ended with
`Unreachable`. No limit chosen by the job is right, as it cannot tell a slow connection from a cut one. The lender can.

| Option | |
|---|---|
| A longer limit, or one that grows without end | Every cut connection would wait as long, and each retry still throws its bytes away. On paper. |
| The kernel's count of acknowledged bytes | It sees the lender's socket buffer fill, and then nothing. On paper. |
| Interim replies on the connection | Replies have no header, so that they land in place; this would cost every one of them. On paper. |
| **Each answer to a probe says how long the slowest request that is still moving has been waited for** | A quiet connection gets that much longer. A cut one does not move, so it adds nothing. |

A hundred such writes showed a second way to the same end. Their buffers passed a worker's 128 MiB, so each newcomer
displaced a half-received write. Now no large write begins above 120 MiB while the others are moving, and a relay is closed
above 96 MiB: when relays waited too, each lender filled up with writes for the other.
