# A child that grew after all keys of threads were taken ended the job

**Status:** mended.

- **Found by:** a test from outside, as a lead.
- **How it showed:** status 78, "cannot give a child far memory", in a program that had called `pthread_key_create` until it failed.
- **Cause:** each store took a key to learn of its threads' ends, and could not start without one.
- **Fix:** it does without. The key only keeps count of how many threads share a lane.
  The test then showed that Rust's standard library takes one too, at its first thread, and aborted a dormant step. That one is now taken at the start.
- **Test:** `a_forked_child_gets_far_memory_when_all_keys_of_threads_are_taken`; seen to fail without the fix.
- **Cost:** in such a process, ended threads still count when a new one chooses its lane.
