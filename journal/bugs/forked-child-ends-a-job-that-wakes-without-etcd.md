# A forked child ended a job that woke without etcd

**Status:** mended.

- **Found by:** a test of the store from outside.
- **How it showed:** a job was suspended, all its lenders were replaced in good order, and it woke while etcd was down. A forked child read its inherited heap, and the job ended with 69, in three runs of three. When the parent read, it waited for etcd and was right.
- **Cause:** [the earlier fix](job-that-wakes-without-etcd-cannot-find-its-heap.md) was only in the store. The guardian's reads have a timeout of their own.
- **Fix:** the commons count the job's wakings. The guardian and each store add one after a gap of two seconds in their own loops. No time counts against a read until its heap's
  members have been listed since the latest waking, by a lender that has a current list or by the deputy. After five seconds the child's standard error says that it waits.
- **Also mended, by reading:** the try that found the moved copies returned a failure, and left them to the next. If it was the one to pass the timeout, the job ended with the copies in hand. A try now reads what it has found.
- **Rejected:**

  | Option | Why not |
  |---|---|
  | Only the guardian's own clock | It misses a child that is forked after the waking. The guardian sleeps without a timer while it has no descendants, and is not always stopped with its job |
  | A store adds one only while it lacks lenders | Tried, and failed in 4 runs of 8. The parent forked at once, with the old places, and then heard of the newcomers from its agent. The guardian did not |
  | Only the store's state | A child's parent may have exited, and its store with it |
  | Count no time at all without a current list | A job that is cut off from everything would never end with 69, if only a child reads |

- **Tests:** `a_forked_child_that_wakes_without_etcd…` and `a_child_that_is_forked_after_waking…` in `suspension.rs`.
- **Cost:** if the guardian has had no list since a waking, and then reaches neither the lenders nor etcd, the child waits for etcd and does not time out. A child's sync may still fail meanwhile, as the parent's may, which loses nothing.
