# Among three lenders, a slow one is never named or left

**Status:** open. Its reproducer is `tests/bugs/slow-lender-is-never-left-among-three`.

- **Found by:** a test from outside.
- **How it shows:** one lender has a fortieth of the others' bandwidth. With four lenders the job names it, and recovers. With three it says nothing, and stays seven or more times as slow.
- **Cause:** `pace.rs` compares no fewer than four lenders. And with three, the slow one shares a relay with each of the others, so probably all three seem late.
- **Tried:** lowering that bound to three. The lender was still not named in 45 s, so that was undone.
- **Left to try:** count the waits for each relay, not for each lender. The relay between the two quick ones would acquit both.
