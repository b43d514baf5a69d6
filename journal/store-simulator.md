# The simulator

It runs the shipped coordinator, dispatchers, ledgers and credits, on a fake network and clock (`crates/store/src/simulator`). The
sockets, the framing and the relay's byte handling are not in it; the tests on real sockets cover those. A slab is six cells.

A seed has six seconds of crashes, restarts, pauses, one-way partitions, partitions between lenders, cut, stalled and damaging
connections, messages that arrive seconds after their connection was closed, channels and whole jobs that stop, drains, joins, and a rival
that fills the lenders. One seed in five crashes lenders without waiting for repair; requests may then fail, but not lie.

**It found no bug**, in 100,000 seeds before writes were relayed, or in 100,000 with relays and the harsher faults below
(4 million faults, 76 million reads and writes checked). That proves little by itself, so seven bugs
were [planted](../tests/plants/README.md), and at first the thousand seeds of the short form missed three:

| Missed | Why | Now |
|---|---|---|
| A fence overtakes a write | Writes were applied within a step or two, long before a pull could start. | One write in 300 stays admitted and unapplied for up to seconds. |
| Retried writes change order | That needs one write to have failed more often than a later one, and so to back off for longer. | A fault that damages every request to a lender for a while, but no command. |
| A read follows an old route | The plant was nearly harmless: a returning lender is told to free its copy before it counts as up. | A plant that leaves the stale copy on the route. |

All seven are now caught by the short form.

The wire's decoders (`tests/fuzz/fuzz_targets/wire.rs`) took 10 million coverage-guided inputs without a failure, before the relay's role was added to the handshake. `tests/fuzz/run` now runs them, the readers of plans, profiles and reports, and writes through a real relay, in `make test` and `make soak`. It passes the coverage flags to stable rustc itself, since `cargo fuzz` wants a nightly compiler; so it has overflow checks, but no AddressSanitizer.
