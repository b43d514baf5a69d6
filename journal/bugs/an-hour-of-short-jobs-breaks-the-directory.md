# After 27,000 exits in an hour, nobody could read the directory

**Status:** mended.

- **How it showed:** `status`, `cancel` and `quota` said "etcd does not answer", and reservations waited. One job that kept calling `exec` was
  enough.
- **Found by:** a tester of the operator's tools.
- **Cause:** each exit leaves a notice for an hour. All were read in one message, which may have 4 MiB.
- **Fix:** every listing is read in pages, at one revision. Only lenders read all notices: commands ask for those of the listed jobs, and an
  agent watches only its own cancellation.
- **Test:** `crates/directory/tests/etcd.rs`, `more_is_read_than_fits_into_one_message`; seen to fail without the fix.
- **Cost:** one more round trip to list the jobs.
- **Attempts to break it:** a tester's notes: Six jobs that kept calling `exec` left 36,000 notices. `status`, `cancel`, `quota`, a reservation and a lender's restart all
  worked within a second. It held.
