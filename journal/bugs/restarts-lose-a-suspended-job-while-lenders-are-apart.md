# Lenders stopped with the last copies of a job's data

**Status:** mended, wherever anything runs that reaches two lenders.

- **Found by:** reading, as a limit of [the caretakers](../lender-caretakers.md). A test from outside reproduced it at 1a2f8d8f.
- **How it showed:** a job is suspended, and the lenders cannot call each other. Three get SIGTERM in turn, and each leaves at `--stop-timeout`. The job wakes, and ends with 69.
- **Cause:** a lender left at its deadline, whatever it held.
- **Fix:** it then asks the others, and stays while it sees no other copy of one of its slabs that is complete, no older, and on a lender that is not out of time itself. SIGINT or a second SIGTERM still stops it.
- **The second part:** nothing repaired a *crash* while the job was stopped and the lenders were apart. A test from outside waited 40 s in vain.
  A caretaker whose call fails now seeks a *bridge*: the port of any job's agent, which passes the bytes on to a listed lender. Rounds and clones are unchanged, and so are the handshake and TLS.
- **Not chosen:** an agent that carries copies as a job does would need the caretakers' whole plan again. Trying the agent within each round would have made every dead lender cost a stopped agent's timeout, so the search has its own thread.
- **No fix is possible** if every agent is suspended too, or cannot be called: then nothing that runs reaches two lenders but etcd, which holds 2 GB at most, and on disk.
- **Test:** `a_lender_stays_past_its_timeout…` in `suspension.rs`. For the second part, `lenders_that_cannot_call_each_other…` there, seen to fail without it. The simulator models a bridge as a path, and keeps the impossible case as an expected failure.
- **Cost:** an agent reads 32 bytes from its callers, and serves 64 at a time. And a cluster that is shut down under a job now waits for its supervisor's SIGKILL. So does a lender with copies that reaches no other, even if they do have copies.
