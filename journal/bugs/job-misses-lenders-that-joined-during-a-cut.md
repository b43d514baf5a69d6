# A job that was cut off from etcd with its lenders never heard of new ones

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** an accepted drain never ended. An orphan whose data had been moved ended with status 69, with every lender up.
- **Cause:** a lender without etcd kept to itself what other lenders had told it.
- **Fix:** it passes that on, marked as hearsay. That may be old, so a job takes from it only lenders that it has never known, and the guardian still asks for a current list.
- **Test:** `a_job_and_an_orphan_hear_of_new_lenders…` in `cut_off_from_etcd.rs`.
- **Cost:** one more answer in the protocol.
