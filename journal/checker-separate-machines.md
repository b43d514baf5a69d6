# On separate machines

The machines were virtual, on a tunnelled network with round trips of 1 ms or more, and their processors differed. The
times say little about speed.

## The checker, attached

Three compute machines, six lenders and three etcd members, each on its own machine. No violation in either run.

| Run | Faults | Checked |
|---|---|---|
| 330 s, 9 jobs, no refusal allowed | A lender cut off: both ways, each one way, from the jobs, from the lenders. One paused. One with 10% loss and reordering. Two lost power, one of them while etcd had no quorum. All of etcd lost power. A compute machine paused. Then two lenders and an etcd member were destroyed, in turn. | 12.0e9 cells, 3,378 syncs |
| 100 s, 6 jobs, `--many-failures`, on what was left | A compute machine cut off. The cluster split in halves. All lenders mute; all paused; all cut off from each other. | 2.1e9 cells, 639 syncs |

## The long form

It was split by seed over eight machines of eight cores. No answer was wrong, no data lost and no budget exceeded.

| Faults | Violations |
|---|---|
| 2,776, with 1.6e11 cells read | 19 hangs; 4 kills with no repair to strike, the [checker's own mistake](checker-review.md) |
| 1,800 after the mends; four of the eight runs were stopped early, which may hide a few hangs | 7 hangs |

Every hang was one loop, `partition` over 64 blocks, under a random plan that gives its stores several tiles. The job was
busy fetching lines, not stuck. [Tiles now pay for their lines](sections-wrong-tiles.md).

## After that mend

On 5cce9a6, which has slivers too, with `make soak SOAK='--shard I/N PART'` on machines of eight cores:

| Check | Result |
|---|---|
| The checker's long form, three shards | 1,157 faults, 5.9e10 cells read, no violation and no hang |
| The checker attached, as above: lenders cut off, paused and without power, etcd without power, two lenders and an etcd member destroyed; then overlapping failures | 8.4e9 cells, 1,968 syncs, no violation |
| Generated programs, six shards of fourteen | 2,148, none wrong and none over the time limit |
| The simulator | 100,000 seeds |
| The slow tests | passed |
| Planted bugs | 11 of 12. The late prefetch was missed, as its test left to chance that the reply had arrived. The test now waits for it, and caught the plant in 6 runs of 6. |
| Fuzz targets | One did not build, after a change to outlines. Before that change, on one machine: 10 million inputs to the wire's decoders, 2 million to each reader and 550,000 to the relay, without a failure. |
| Tuned `join`, twelve runs each, at 200 µs | 1 GiB in 82 MiB: 9 to 12 s. With 16 threads in 128 MiB, 384 MB: 17 to 25 s; 512 MB: 5 to 16 s. |

## Forty jobs

[A later run](fleet-on-separate-machines.md) has the full size.

Forty machines of four cores ran tuned `join`, `rollup` and `pagerank` in turn (`--mb 512`, 128 MiB local), on 120 lenders
on 15 machines. One of those lost power, one was paused and one cut off, eight lenders each time.

101 runs ended, all with the stock build's output, in 10 to 80 s; the highest peak was 117.6 MiB. Two runs of `join` were
still in their probe after 79 and 119 s. On an earlier build, before residents were mended, 39 runs of the other two were
right, and no `join` ended in nearly three minutes.
