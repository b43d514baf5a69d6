# A forked child ends a job that wakes without etcd

**Status:** open. No fix has been tried.

- **Found by:** a test of the store from outside.
- **How it showed:** a job was suspended, all its lenders were replaced in good order, and it woke while etcd was down. A forked child read its inherited heap, and the job ended with 69, in three runs of three. When the parent read, it waited for etcd and was right.
- **Cause, by reading:** [the earlier fix](job-that-wakes-without-etcd-cannot-find-its-heap.md) is only in the store. The guardian's `end_read` has a timeout of its own.
- **A cure to try:** after a suspension, let the guardian count no time until it has had a current list of members.
- **Test:** `tests/bugs/forked-child-ends-a-job-that-wakes-without-etcd`, expected to fail.
