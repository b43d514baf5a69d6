# A test of reruns hung, as its new lenders had heard of the dead job

**Status:** mended in the test.

- **Found by:** the full checks, once, on cores with a load of 150.
- **How it showed:** `a_rerun_waits_for_the_silent_witnesses_of_an_unlisted_job…` kills a job, its agent and both lenders, adds two lenders, and waits for `farside status` to drop the job. That listed it as silent for all 600 s.
  The job's port refused calls, and its entry had never been made dormant. So one of the new lenders had an account for it.
- **Cause:** the gatekeeper outlives the agent, and calls the lenders as it ends. If it is late, it finds the new ones. With it held back until they had joined, one of them kept an empty account in 3 runs of 48; otherwise in none of 48.
  By reading, it exits between a handshake, which opens the account, and the order that would close it.
- **Wrong guesses:** that another test's stopped agent had taken the port; and that it was the gatekeeper's warning of unseen processes, which opens no account. One run of the right probe passed, and nearly ruled the gatekeeper out.
- **Fix:** the test, and one other that needs lenders which do not know the job, wait for the gatekeeper's end before they start those. Their demands are the same.
- **What is left:** such an account keeps the job listed until its rerun, `farside cancel --forget` or the grace. That is so for [any job that dies with its agent](killed-container-keeps-its-memory.md), at the lenders that it has used.
