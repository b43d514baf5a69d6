# The shipped unit killed a lender that stayed for a last copy

**Status:** mended.

- **Found by:** a test of the tools from outside.
- **How it showed:** all lenders were stopped together, as the unit would do it. They stayed, were killed 10 s later, and the job ended with 69.
- **Cause:** `TimeoutStopSec` and the pods' grace period dated from before lenders stayed.
- **Fix:** no limit under systemd, and a week under Kubernetes.
- **Test:** `deployment.rs`, `the_shipped_files_let_a_lender_with_a_last_copy_stay`. No real systemd was run.
- **Cost:** such a stop waits until the job ends, or an operator sends a second signal.
