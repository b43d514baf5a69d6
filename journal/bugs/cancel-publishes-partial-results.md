# A cancelled pipeline published a partial result

**Status:** open.

- **Found by:** a test from outside.
- **How it showed:** in about one cancellation of three, a consumer took its feed's death for the end of its input, and wrote a total that the rerun then trusted.
- **Cause:** the agent signalled running processes one by one.
- **Test:** `tests/bugs/cancel-publishes-partial-results`.
