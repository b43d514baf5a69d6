# Under TLS, the end of a pull waited for its whole timeout

**Status:** mended.

- **Found by:** the store's own tests of repairs, on their first run [with TLS](../tests-have-tls.md).
- **How it showed:** three tests passed, but in 122, 125 and 484 s in place of a second or two. Those are multiples of their pulls' patience, 120 s. With the usual patience each slab of a repair could lose 800 ms.
- **Wrong guess:** the test's proxy, which holds replies in the middle of a record. But the same test then passed in 1.2 s.
- **Cause:** a read that began with bytes left over from the last record went on to the socket, to fill its buffer. A pull's socket blocks. If those bytes were the slab's last, nothing more came, and the read returned them only at its timeout.
- **Fix:** a read that has bytes asks the socket without waiting. That is in the tunnel, so it holds for every caller with a socket that blocks.
- **Test:** `a_blocking_read_returns_what_is_decrypted_without_waiting_for_more`; seen to fail without the fix.
- **Cost:** none.
