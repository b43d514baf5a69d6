# The key exchange was P-384, although SECURITY.md said X25519

**Status:** mended.

- **Found by:** a profile of TLS, from outside.
- **How it showed:** a handshake cost a job 0.9 ms, against 0.13. Neither curve is weak.
- **Cause:** we took rustls's default groups, whose order puts P-384 first.
- **Fix:** X25519 is the only group, as AES-128-GCM is the only suite.
- **Test:** `the_caller_offers_only_x25519` reads the caller's first message; seen to fail without the fix.
- **Cost:** none. The old ends offer X25519 too.
