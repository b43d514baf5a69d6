# A lender without a lease was forgotten if it was silent during an `exec`

**Status:** mended.

- **Found by:** a tester of [the first fix](exec-without-lenders-leases-gets-no-memory.md).
- **How it showed:** allocations were refused on an empty cluster.
- **Cause:** only those that answered within a second were passed on.
- **Fix:** all are, but those that refuse the connection, or whose address another has taken.
- **Test:** the finder's script; the project has no test of its own for the silence.
- **Cost:** the new program must find out for itself that a silent one has gone.
- **Attempts to break it:** none yet by anyone but its author.
