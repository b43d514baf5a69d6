# One HTTP request to the metrics port ended a lender, or a job's agent

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** a `TE:` header with some `q=nan` among 40 weights ended the process with SIGABRT. Sent to each lender, it lost all
  data.
- **Cause:** `tiny_http` sorted the weights and panicked, and a panic aborts. The rule: a process that holds copies gives a stranger's bytes
  to no more code than the answer needs.
- **Fix:** the library is gone. `crates/cli/src/http` keeps 256 bytes of the first line, skips to the end of the head, answers and closes.
  Lenders and agents share it, and there is no other HTTP server. It is our own because we need less than any library does.
- **Test:** `tests/e2e/tests/cluster/without_the_secret.rs`, `no_header_ends_a_lender_or_an_agent`; seen to fail without the fix.
  `garbage_at_every_port_harms_nothing` finds every port on which lenders and a job listen and sends it damaged openings, also under TLS.
  `tests/fuzz` has the target `http`.
- **Cost:** no keep-alive, and up to 10 ms more for a scrape; not measured.
- **Attempts to break it:** A second engineer tried huge lengths, chunks, HTTP/2, endless heads, pipelining and garbage on lenders and a job, while a
  lender was killed (the checker's `metrics-besieged`, which 7f4d0a7 fails); found nothing.
