# Waits: hurry by the clock, give up by a count

**The problem.** Five bugs had one shape: [lost packets](bugs/lost-packets-pass-for-failures.md) passed for failures, and [a sync](bugs/childs-sync-fails-during-a-slow-repair.md),
[a rescue](bugs/slow-rescue-ends-the-job.md) and [an allocation](bugs/allocation-refused-while-room-is-made.md) gave up while their bytes were moving. Our tests had met only a loopback that loses nothing and is never full.

**The rule.** A wait fails only when a count of bytes has stood still for its whole limit. Shorter timers may only dial again, or ask elsewhere. [`Progress`](../crates/transport/src/progress.rs) holds the highest count,
so tries that bring the same bytes again prolong nothing. No timer protects data, as epochs do that. The options below were weighed by reading; only the chosen ones were built.

## Telling a lost packet from a paused lender

| Option | Verdict |
|---|---|
| A patience of 1.5 s | It slows every failover nearly fourfold |
| Count replies on data connections as life | An idle job has none. And channels report them up to 250 ms late, so replies from before a pause would delay its notice |
| Send more pings, to set off TCP's fast repeat | After the first timeout the window is one packet, so they stay in the socket |
| Open a second session | It fences the first, and calls off all that is under way there |
| **Knock: open a bare connection, and wait for the lender's first byte** | Chosen. It takes four packets, and no TLS. The kernel of a paused lender accepts it, and says nothing |

A knock is not authenticated, so it only prolongs a wait: to four times the patience, which covers three losses in a row. Then the session is replaced, and only if the new one fails too is the lender a suspect.
One knock would leave a false verdict in about 4% of such cases at 1% loss, so there are three in each patience. An answer that only knocks have saved does not raise the patience, or each would slow the next failover.

## Pulls

The first plan was to dial until the pull's `longest_silence`. But that is up to 30 s, for which writes would wait whenever two lenders really are cut from each other. Having the job carry the slab *is* asking elsewhere, so that timer stays short.
The calls within it are raced instead, which serves caretakers, the guardian and `farside status` too. The race ends at the lender's first byte and not at `connect`: if the last ACK is lost, the caller is connected and the lender does not know.

## Making room

Not counting a round as fruitless while bytes move would never end if rounds kept moving copies to and fro. Prolonging a round for *any* copying would put off the next behind a long repair, which may be waiting for it.
So a round is prolonged only while its own steps are under way. Lenders count arrivals for all jobs together, which lets an asker see its helpers' moves, and also lets other copying prolong a round whose step has stalled. That step's pull fails by its own silence.

## Other waits that were looked at

A new child's wait for room, and an allocation's wait for a drain, end by going on and not by failing. Caretakers' questions and clones time out only on silence.

A channel also charged lenders for time in which only its own window, or a lack of sockets, held their requests. That could have had a healthy lender named slow. It no longer does, though we never saw that cause it.
