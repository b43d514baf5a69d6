# TLS without certificates, under event loops that do not know of it

A heap crossed the network in the clear, and anyone on the path could take over a connection after its handshake. TLS had to
cover four kinds of connection (data, commands, relays, repairs), and cost nothing when it is off.

## Who is believed

Only the last was built; the others fell on paper.

| Option | Against it |
|---|---|
| Certificates, as for etcd | One more thing to issue and renew for each lender, and it would prove less than the secret does. |
| A switch on both ends, and TLS from the first byte | Peers that disagree hang or see garbage, and another version cannot be named. Every job needs the setting. |
| The kernel's TLS | The kernel that we test on has none. It would save rustls's copies, and is the next thing to try. |
| **The lender's challenge asks for it; both ends derive a key from the secret** | A job cannot insist, so `farside doctor` has to catch a lender that was left out. |

rustls has no external pre-shared keys, so the derived key is an Ed25519 key that both ends show and pin.

## What a write means

Three event loops believe that a byte which a write took is with the kernel, and that a short read has emptied the socket. A
usual TLS stream breaks both: it keeps encrypted bytes that want a flush, and decrypted ones that `poll` cannot see. Rather than
teach each loop, [the tunnel](../crates/transport/src/tls/mod.rs) counts a byte as taken when its whole record has been sent. The
lender's loops did not change, and the job's ask one question more before they sleep.

## What it costs

These figures are from before [the records were rewritten](tls-records.md).

`cargo bench -p farside-store -- --tls`: one thread and four lenders. The machine was busy (load 28) and the runs had idle
priority, so these are the best of seven alternating series, each a median of five. Their medians were up to five times as high.

| Job's time / lenders' time | Before this change | TLS off | TLS on |
|---|---|---|---|
| read in 256 KiB, s/GB | 0.16 / 0.33 | 0.15 / 0.32 | 0.34 / 0.52 |
| write in 256 KiB, relayed, s/GB | 0.28 / 0.88 | 0.30 / 0.81 | 0.46 / 1.68 |
| write in 256 KiB, to both, s/GB | 0.41 / 0.61 | 0.43 / 0.59 | 0.81 / 1.12 |
| gather of 4,096 x 8 B, ns an element | 4.0 / 17.0 | 3.6 / 15.9 | 5.7 / 20.9 |
| one element, µs a round | 8.9 / 6.6 | 10.1 / 6.2 | 10.7 / 10.2 |

So each end that encrypts or decrypts a gigabyte pays 0.2 to 0.3 s for it. A relayed write has three such ends on lenders.

At 1 GiB in 164 MiB, with 4 threads and 6 lenders, `pagerank` and `rollup` gave the same answers and kept the same peak. The tunnels
took 3 to 5 MiB of the budget. The lenders' busy time for `pagerank` rose from 6.2-8.9 s to 11.0-13.6 s; the jobs' own CPU times
were too noisy to compare (12.1-16.0 s against 14.8-19.8 s).

On the main jobs at 4 GiB and 8% local, with four lenders on an idle virtual machine of 8 cores; seconds, three alternating pairs:

| | TLS off | TLS on | |
|---|---|---|---|
| `join` | 6.2-7.7 | 7.8-8.8 | 10% more at the median |
| `rollup` | 3.8-4.1 | 5.6-6.6 | 46% more |
| `pagerank` | 7.5-8.6 | 10.2-11.1 | 31% more |

The checker's short form found no violation in 44 faults with `FARSIDE_TLS=true`, and `make soak` repeats that. The torture
suite passed too, once, with `--tls` added to its lenders by hand.

## Two surprises

- **Four megabytes can matter.** Untuned `pagerank` at 64 MB only just works in 48 MiB: 14 s and 5 GB written. Under TLS the runtime's own
  share grew from 7.3 to about 11 MiB, and the job had not ended after 400 s. In 54 MiB it took 4 s.
- **The handshake is deep.** In the test profile it overflowed a stack of 32 KiB, and fitted in 48. It runs on whichever thread first
  needs the connection, which may be the program's. So it has a stack of its own, and a thread of 16 KiB is enough.

## On unless on loopback

TLS was first off unless asked for, because of the cost above. `deploy/make-config` asked for it, but whoever started a lender by hand, as the example in its help does, sent heaps across the network in the clear.
Now a lender uses it if it listens on, or advertises, any address but loopback. The advertised address counts because a forwarder can stand in front of a loopback port.
`--tls=false` switches it off, and `bench/slowdown --namespaces` passes that, so that its figures stay comparable. The playground is on loopback, and is as fast as before.

## Renewed keys

The keys of a job's connections lie in memory that forked children find wiped, because all that a handshake allocates goes there. Reading showed a gap: rustls renews a key after 2^24 records, in the middle of a read or a write, and
the new one went to ordinary memory. That is 256 GiB, or a few minutes of small round trips on one connection.

| Option | Against it |
|---|---|
| Every read and write on the handshake's stack | Three more system calls each. |
| Reconnect before the limit | Every caller would meet a broken connection, which the store takes for a fault: it repeats requests, and may fence. |
| ChaCha20, which has no such limit | It is slower than AES with the processor's help. Not measured here. |
| Wrap the cipher, so that only its keys are allocated apart | The secrets from which they derive would stay on the thread's stack. |
| **Know beforehand when keys are made** | The caller has to follow the records' headers. |

The caller renews by itself after 2^23 records, on that stack, so rustls never does. The lender's renewals are encrypted, but their length of 22 bytes is not. A batch with a record of that length is decrypted on that stack.
The tests counted the keys that were allocated each way. Without the look at lengths, 3 of 6 were exposed in one, and 2 of 2 in the other.

Since [the records are our own](tls-records.md), a renewal is seen when it is decrypted, and nobody follows headers.
