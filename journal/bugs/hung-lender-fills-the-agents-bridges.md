# Calls to hung lenders used up an agent's port

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** a job was suspended, and one rack of three hung. After the repair, `farside status` called all data under-replicated, and later repairs that needed a bridge did not happen.
- **Cause:** caretakers seek a bridge to a silent lender, and hang up after 2 s. The bridge then waited for the lender to close too, whose kernel answers keepalives. So all 64 places stayed taken, and questions needed the same places.
- **Fix:** either side's end is the bridge's. Bridges are counted apart from callers that have yet to speak.
- **Test:** the two in `crates/cluster/src/bridge.rs`.
- **Cost:** an agent may hold 64 more descriptors, for 3 s each.
