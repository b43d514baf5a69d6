# An ended heap stayed on a lender that had not been told

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** a lender without etcd kept a cancelled job, and a lender that the agent had never heard of kept an ended step. `farside status` showed both as data at risk.
- **Cause:** each end was told once, by one route.
- **Fix:** lenders remember the latest 16,384 ends, and a caretaker that asks about a silent heap hears of its end from any of them. A heap that was only forfeited does not count, as that proves nothing. A lender without etcd asks about its reservations too.
- **Test:** two in `cut_off_from_etcd.rs`.
- **Cost:** none.
- **Not chosen:** having the agent tell every lender directly is still one notice, and needs it to know them all.
