# The checker's proxy jammed on crowded cores, and failed three clusters at once

**Status:** mended. It is the checker's own fault. That it was the cause in CI is inferred, as only a few lines of that run are left.

- **Found by:** CI at 713d97fa, on a machine of 32 cores. The same commit had passed on another.
- **How it showed:** in one short run, `farside drain` failed in `tls-switched-on`; etcd did not answer for 120 s after `etcd-without-quorum`, and both jobs ended with 69; and a job hung in `idle-sync-with-one-lender`. It had shown once before, [in `few-partners`](../checker-silent-lenders.md#what-failed).
- **Cause:** a cluster's lenders and etcd are all behind one thread of Python. For each new call, that thread read every descriptor of every lender from `/proc`, to learn who was calling, and gave up the interpreter's lock at each.
  On crowded cores that took 40 to 300 ms a call. Once the proxy was a second late, callers gave up and dialled again, and each abandoned call took the whole search too. Calls then came faster than they were taken, so it never caught up.
  Since 8c5ffe6f an unanswered call of a lender's is joined by three more, which must have brought the jam nearer. That share was not measured.
- **Fix:** [one look at the processes](../../tests/checker/checker/callers.py), in C, names all the calls that came before it, and a call that was hung up needs none. The checker's own threads [go before the nodes](../../tests/checker/checker/priority.py), where the user may raise a priority.
  No limit, seed, load or rule of the judge's has changed, and the nodes have the priority that they had.
- **Test:** `tests/checker/test_proxy.py` counts the looks for 200 calls that come during a stall. The jam itself shows only on crowded cores, as below.
- **Cost:** none to the product. Where a whole cluster gets a tenth of a core, the proxy now takes most of that during a partition, and the nodes are slower for it.

## How it was found

Everything that failed lay behind the proxy, etcd too, so a task in its loop noted how late it woke each second. The first run on crowded cores showed the jam.
Three clusters on two cores, beside six busy sessions:

| Proxy | Latest | Outcome |
|---|---|---|
| As it was | 90 s, with 2,854 connections open, and four fifths of the time in the search | All three hung, two with status 69. The machine was also short of memory for a moment; an earlier run, stopped after 110 s, was 35 s late |
| One look for each turn of the loop | 11 s | **Not enough.** The search took a twentieth of the time, but the thread still waited 10 ms for a core at each call |
| That, and a higher priority | 0.5 s | No jam in 130 s |

Then the three series that had failed in CI, side by side on two cores with four busy loops, all in one session:

| Series | As it was | Mended |
|---|---|---|
| `tls-switched-on` | 2 s late when last measured. **`farside drain` failed** with CI's first line, and then `cannot ask`: [a weakness of its own](drain-gives-up-at-one-silence.md) | Passed |
| `idle-sync-with-one-lender` | 112 s late, with 3,429 connections. **Its syncs stood for two minutes** | Passed |
| `etcd-without-quorum` | 7 s late, and passed. In the harsher runs above it hung in this scenario, as its job heard neither etcd nor lenders | Passed |

The mended proxy was at most 0.03 s late, and the slowest round took 30 s of the 120 that count as a hang. CI's words `etcd does not answer … (silent for 5 s)` came, word for word, when the proxy was held by hand.
With twelve clusters on four cores it was at most 2.3 s late. Three of thirteen series still failed there, as a round of page faults took over 120 s although it was moving: **that limit is one of speed, at a third of a core for each cluster.**

Not built: a preloaded `connect` that gives each lender its own source address. It needs no search at all, but changes the processes under test, and scenarios that name a running job would still need the search.

## Wrong guesses

- **A machine that stood still for two minutes** would end every wait at once. But the other parts of that CI run passed, as far as we know.
- **A slow disk under etcd** explains one of the three messages, and neither jobs that lose their lenders nor a failed drain.
- **Ports:** each cluster has a loopback address of its own, and ports below the ephemeral ones.

Neither of the first two was forced. To tell them apart next time, a failed cluster now prints `why:` lines, which `make test` repeats at its end: how late the proxy was, how long the checker stood still, the load, the spare memory, etcd's slow writes, the last faults, and the nodes' last words.
A violation is one line, made of whole lines of the logs. The summary also has the first lines of each panic.

## What is left

The whole short form then passed twice on four cores: with six clusters at a time, and with five beside six busy loops in one session. In the second the proxy was at most 0.11 s late.

- **Rounds of page faults come nearest to the limit.** The slowest took 28 s there, and 65 s beside eight busy loops and a sixth cluster.
- **A round of `follow` in `rust.tuned` once took 138 s,** at a third of a core for the cluster, and once 13 s. It has 1,536 cells, and mostly takes under a second. Its 740 page faults took 150 ms each, while the readers waited for their look-ahead. The cause was not sought.
