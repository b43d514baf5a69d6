# Under TLS, a job that wrote much kept breaking its own connections

**Status:** mended.

- **Found by:** a test from outside, on a link of 2 Gbit/s.
- **How it showed:** a tuned partitioning opened 500 to 1,000 connections in place of 75, and sent twice the bytes. Nothing was logged, and the answers were right. With a send buffer of 8 KiB, writes failed outright as unreachable.
- **Cause:** a short write under TLS has encrypted up to 64 KiB, often of several requests. If the window of writes was then full, the link offered only the rest of its current request. The tunnel refuses a write that leaves out what it has encrypted, and the channel took that for a broken connection.
- **Fix:** a stream says how much it [is owed](../../crates/transport/src/stream.rs), and the link counts every request in that as begun.

  | Option | Outcome |
  |---|---|
  | Let the tunnel keep its records until they are offered again | Not built: a record can span two requests, so the first could never end without the second |
  | One record for each request | Not built: small writes would each cost a record |
  | Count all that was offered as begun | Not built: in the clear it would let 256 KiB a connection past the window |
  | Count what is encrypted as begun | **Chosen.** In the clear nothing changes |

  The other writers were read for the same mistake. A lender's outbox and its relay only ever offer more.
- **Test:** `a_full_window_breaks_no_connection_on_which_several_writes_are_encrypted`; seen to fail without the fix. The tests [now have TLS](../tests-have-tls.md).
- **Cost:** under TLS a connection may pass the window by the requests that it has begun to encrypt: 64 KiB, and the rest of the last one. They count once they are sent.
