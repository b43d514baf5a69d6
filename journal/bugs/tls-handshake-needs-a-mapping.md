# Under TLS, a job that had used up its mappings lost its lenders

**Status:** mended.

- **Found by:** `a_job_that_runs_out_of_mappings_goes_on`, once [the tests had TLS](../tests-have-tls.md). It failed three times of three.
- **How it showed:** the job took two lenders for lost, and ended with 69.
- **Cause:** each handshake ran on a new mapping. That broke [the rule](full-map-count-ends-job.md) that serving a fault needs nothing that the program can use up.
- **Fix:** without a mapping, the stack comes from the local heap's part for keys, which a fork wipes.
- **Cost:** that stack has no guard page. It is five times what an unoptimised build needs.
