# Lenders that had left used up a job's sockets

**Status:** mended.

- **Found by:** a test from outside, at 1a2f8d8f.
- **How it showed:** under a limit of 256 files, after 57 restarts of lenders at new ports, a job could use no new lender. One crash then ended it with 69, in a healthy cluster.
- **Cause:** a socket stayed set aside for every address that the job had ever seen. The job also called a departed lender for ever, if it had something left to free there.
- **Fix:** only lenders that are listed, hold copies or are in a session keep theirs. Frees wait until their lender is listed again.
- **Test:** `lenders_that_have_left_give_their_sockets…` in `descriptors.rs`, seen to fail without the fix.
- **Cost:** a lender that returns keeps the job's old copies until it is listed again, or its caretaker drops them.
