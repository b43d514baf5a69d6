# Sleeping workers kept their starved windows, and their parent crawled

**Status:** mended.

- **Found by:** a test from outside. It came with [the exemption for starved windows](idle-parent-keeps-its-readers-windows-small.md).
- **How it showed:** four children sweep 110 MiB of their parent's thirty times, and sleep. The parent then made 82,000 random updates in 20 s, in place of five million in one.
- **Cause:** a starved window kept its bytes beyond its share until the budget changed. One that holds all that its readers need takes no faults, and so looks like one that nobody reads.
- **Fix:** a second after its last fetch, what it holds beyond its share is cut by 1 MiB, and by twice as much every 250 ms. A reader misses the first cuts, and its fetch ends them.
- **Not chosen:** to end the exemption 5 s after the last fetch. A pool that still reads gigabytes would spend most of its time fetching them again.
- **Test:** `children_that_have_reread_much_and_now_sleep_give_that_up` in `budgets.rs`.
- **Cost:** readers that are beyond their share fetch about a MiB a second again. A gigabyte takes 3.5 s to come back.
