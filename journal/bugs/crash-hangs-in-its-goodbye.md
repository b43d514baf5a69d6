# A crashed job could hang in its goodbye

**Status:** mended.

- **Found by:** a tester, by reading. It was shown on the store alone, not with a real signal.
- **How it showed:** a job that crashes in a container tells its lenders. If a `SIGABRT` or a fault came while that thread held the store's desk, the job never ended.
- **Cause:** the goodbye was an order like any other. It took that lock, and allocated.
- **Fix:** it is a flag, and the answer a futex. If the store's thread is stuck behind such a lock, the wait ends after a second, and the lenders are not told.
- **Test:** `a_goodbye_returns_although…` in the store, which hangs without the fix.
- **Cost:** none.
