# Kept fields did not leave when the rest of the process grew

**Status:** mended. It was never released.

- **How it showed:** a tuned program swept a table of 1 GiB four times, and then touched 41 MiB of globals over a second. In a budget of 96 MiB it went on with 113 MiB. It now peaks at 87.
- **Cause:** the cache's capacity never falls below what is borrowed, and grants were cut from that capacity. So what [kept fields](../sections-kept-fields.md) held kept their own grant up, and about 56 MiB of them could stay, however little was left.
- **A second fault:** kept fields may take seven eighths of the room, and the shared cache needs an eighth of the budget in one piece. A refused loan did not lower the grant, so atomics ran by page faults until paging had a stake: 1,511 faults, against 158 before fields were kept and 80 now.
- **Fix:** grants are cut from what the process really leaves, less the least that lines need, and less any loan that they have lately caused to be refused. Room is given back every 5 ms, not 25.
- **Test:** `crates/cache/tests/yielding_room.rs`; seen to fail without either half of the fix.
- **Limit:** touching the 41 MiB at full speed still peaks at 104 MiB. That is [the limit on fast growth](../../docs/reference/limits/memory.md#the-local-budget), which a job that only sweeps did not meet while its budget lay idle. Kept fields leave up to 10 ms later than lines do.
- **Cost:** 200 wake-ups a second while fields are kept. It was not timed.
- **Found by:** a tester of kept fields.
- **Attempts to break it:** none yet by anyone but its author.
