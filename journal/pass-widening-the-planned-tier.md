# Widening the planned tier: where it stands

The aim is that a stranger's loops are served by buffers and slices, at 20 to 100 ns an access, and not by sectors and twins, at 250 or more.

## The wrong guess

We set out to let gathers survive calls, and slices enter callees. We then read `explain` and the counts of fourteen programs by strangers, at 2 GiB. Calls were seldom the cause.
A gather that only reads survives a call already, by its object's version, and the canonical form inlines most callees. The time went to these:

| Cause | Seen in | State |
|---|---|---|
| A small profile takes a random access for an orderly one | `link_scores`, `also_bought` | [Mended](pass-picked-addresses.md) |
| `strcmp` hides what it reads, and which row matches | Our own probes, modelled on `ledger_recon` | [Mended](pass-text-keys.md), unless the bucket is loaded with an acquire, as it is in `ledger_recon` |
| The loop takes records in another order than its slice, or a batch ends within a list | `claims_adjudication`, `also_bought` | [Mended in part](sections-departures-from-a-slice.md) |
| An update moves a whole element | Our own test | [Mended](sections-departures-from-a-slice.md#lines-wider-than-an-update) |
| The last rounds of a batch fetch a few records each, along its longest chains | `referral_network`: 161,000 rounds for 100 million records | Open |
| A search from one source has too little to fetch at once | `fraud_rings` | Open. Only a twin runs several sources side by side |
| An atomic update of a table that is not pinned | `call-rating`, `order-revenue`, `ledger_recon` | Open |
| A probe in a callee that may not be inlined | Our own probes: 2.6 s for 0.13 | Open |

## Designs that were considered and not built

- **Let a scatter survive a sequentially consistent `fetch_add` on its cursor.** A relaxed one is no barrier today. The other is a release, so the log would have to be sent by whoever next reads the object.
  Two threads' stores to one address could then land in the wrong order, unless all logs are merged by time. The gain is modest too: 43 million such stores took 4.1 to 5.7 s through sectors, and 2.2 s all local, as the locked instruction waits for each cache miss.
- **Have lenders apply atomic additions.** A write is retried after a failure, and an addition must not be.

## What to try next

[A later survey](why-loops-forfeit-the-plan.md) has more.

1. `HashedSet::note_onwards` reads ahead only upwards. A list that is built from its end, as petgraph's edges are, runs downwards. Commit 9b4aed0a reads ahead that way too, by as much as the run has already.
   In one run it took the rounds of `referral_network`'s label propagation from 161,000 to 112,000, for 4% more bytes. That run was on crowded cores, so it has no timing. It has no test either, and was reverted.
2. Versions by the record, so that one thread's drain does not empty the others' buffers at an acquire. That would serve `ledger_recon`'s probe.
3. Inline a `noinline` callee into the slice alone, and give it a version that takes the caller's frame.
