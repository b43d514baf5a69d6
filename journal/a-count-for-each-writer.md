# A count for each writer, against a resumed lender

**Outcome:** built and reverted. It closes [the race that is left](bugs/lender-resumed-from-a-snapshot-is-believed.md#what-is-left) in the simulator, but is exact only for a job of up to 8 channels. So the bug is open.
A second try [kept the two parts](#what-was-kept) that need no further count. They close the race for one channel, and halve it for three.

## The problem

A slab's version counts writes, and does not say which. On a copy that has gone back, writes in flight can make up for lost ones.
The story `a_lender_that_is_resumed_before_its_first_lost_write…` failed in 82 of 3,000 seeds. In 23 of them a read returned old values.

## What was built

1. **A count for each writer.** One channel's writes to a slab are in order, so its own count does say which of them a copy has. The version became 8 such counts, and a copy is behind if any one is.
   A write also names those of its channel that are in flight before it, so a copy cannot skip one. It needs no wait and no lock.
2. **A write that an audit has overtaken goes again.** A fence or a verification judges a copy by the writes that have completed. The old machine's acknowledgement may still lie unread in a socket then.
   That write completes afterwards, and a sync or a pull counts on a copy that lacks it. So each slab counts its audits, and a write fails if that number has moved while it was in flight.

The commits run from "Add a long sweep of instant resumptions" to "Revert the attempt at a count for each writer". Before the last, this repeats a row:

```sh
SEEDS=3000 TRIAL="one-count no-resend" cargo test -p farside-store --lib -- --ignored --nocapture sweep_instant
```

| | `TRIAL` | Seeds that failed | Of those, by an old read |
|---|---|---|---|
| As shipped | `one-count no-resend` | 66 of 3,000 | 23 |
| As shipped, and every connection that has answered since the snapshot breaks | `one-count no-resend used-break` | 22 of 3,000 | 1 |
| Only 2 | `one-count` | 34 of 3,000 | 21 |
| Only 1 | `no-resend` | 8 of 6,000 | 0 |
| Both | | **0 of 6,000** | 0 |

The other failures are old copies that stay on a route. In this table the job has two idle seconds before its copies are judged.

## Wrong guesses

- **That the counts would be enough.** They left 27 of 6,000, which is how the second hole was found. It is in the shipped code too.
- **That only a fence overtakes a write.** Sending it again only if the epoch had moved left 31 of 6,000. A new session's verification does the same harm within an epoch. With that, 18 were left.
- **That each failure was the store's.** Those 18 went when the job was given the two seconds: the story can judge a copy before the job has had time to verify it. So the shipped story overstates, with 82 against 66.
- **That the race comes only from the simulator's connections.** It lets idle ones live although they have carried lost writes, which TCP would not. Breaking those removes two thirds of the failures, and not the rest:
  a write that was addressed early can still come by an unused connection, or by a new one.
- **That a stopped job would widen the race,** as its writes stay in flight for as long as it is stopped. With a stop of 8 s around the resumption, and used connections broken, the shipped protocol failed in 0 of 2,000 seeds.

## What it costs

| Counts | A request's header | A part of a bundle | A read of 1 element, µs | A direct write of 4 KiB, µs |
|---|---|---|---|---|
| 1, as shipped | 48 B | 24 B | 119, 72, 66 | 159, 118, 92 |
| 8 | 104 B | 80 B | 87, 65, 70 | 128, 98, 87 |
| 32 | 296 B | 272 B | 75, 64, 65 | 115, 100, 100 |

The times are from `cargo bench -p farside-store`, in three alternating runs on a crowded machine. They show only that any cost is below that noise. They are of one thread, so no count is contended, and they have no bundles.

## Why it was reverted

- Channels beyond the eighth share counts, and have the old race among them. The simulator has three. A job may have one for each core and 31 more.
- On 32 cores, an exact version is therefore 504 bytes. That is in each page fault's request, and in each part of a bundle: 16 KB for 32 parts, whose offsets take 4 bytes each. On larger machines it is more.
- Versions become only partly ordered. Caretakers choose "the latest" copy and refresh others from it, and that was not thought through for two copies of which neither has all that the other has.
- Only this story and the benchmark were run on it.

The next try should keep both parts and shrink the first. A channel could hold a count only while it has writes to that slab in flight, and a request could list only the counts that the slab has ever used, which for most slabs should be one or two.
That needs headers and parts of varying length.

## What was kept

The second try asked how much of the cure works with the one count that there is. It is two parts:

1. **A write names its channel's earlier writes.** They are on the same connection, so a sound copy has admitted them. The write adds their number to the completed ones, and a copy that has lost one cannot make up for it with the next.
2. **A write that an audit has overtaken goes again,** as above. It is in [`write_count.rs`](../crates/store/src/protocol/write_count.rs).

| Seeds that failed | One channel, of 3,000 | Three channels, of 2,000 | Of the latter, by an old read |
|---|---|---|---|
| Neither | 27 | 48 | 17 |
| Only 1 | 7 | 28 | 10 |
| Only 2 | 5 | 24 | 14 |
| Both | **0**, and 0 of 20,000 | 20 | 9 |

The commit "Let the sweep of resumptions have a single channel" has the switches: `TRIAL` takes `one-channel`, `no-chain` and `no-resend` in the command above. The story now always gives the job its two idle seconds.
Without either part, two seeds of `a_lender_that_is_resumed_amid_the_writes_of_one_channel…` fail.

**Cost.** No message grows. A write costs an addition, two loads and a memory fence. A write whose acknowledgement is unread when its slab is fenced or verified is sent once more; those that had not yet arrived always were.
That takes a fault, a drain or a hot slab.

**A wrong turn.** The first sweep of one channel failed in the very seeds that three did. The story makes its channels anew, after they had been cut down to one.

**The list of varying length was not built.** It rests on most slabs having one or two writers. But threads that scatter into one table each drain to every slab of it, and they are the ones that gather in bundles of 32 parts.
So, by reading, the jobs that the cost would hit have a count for each core in any case. Three other ways were worked through on paper:

| Option | Against it |
|---|---|
| A few counts, which channels lease | A channel that finds none free waits for a thread that may be asleep, or fences the slab, or has the old race |
| A read's reply has the copy's count, and the job asks exactly only if that leaves a doubt | Under mixed reads and writes it mostly does, and each such read takes a second round trip |
| Distrust a slab while a write to it is older than any resumption takes | A snapshot can be resumed in less time than a write waits on a full link. And the check that would follow has the same count |

## Why not the digest

The bug's page had named a digest of each copy's history as the cure to build. On paper, it is not exact. Let a snapshot have *s* writes. The lost write is acknowledged as number *s* + 1.
Two writes that were addressed earlier reach the resumed copy, and the second is acknowledged as *s* + 2. The job cannot tell from two digests that they are of different histories. So it names the later, which the copy has.
It would have to name every acknowledgement that is not known to precede another, and those are again as many as the channels.
