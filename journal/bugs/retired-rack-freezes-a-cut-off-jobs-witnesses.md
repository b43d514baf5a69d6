# Once one of three racks was gone, a job that was cut off from etcd never replaced a witness

**Status:** mended.

- **Found by:** a test from outside of [the guard on racks](cut-off-jobs-witnesses-shrink-to-one-rack.md), which brought it.
- **How it showed:** a job heard etcd only through lenders. One rack was retired, and the other lenders were restarted. When etcd went down, the job stood still: its entry named only lenders that no longer existed.
- **Cause:** such a job cannot tell a retired rack from a silent one, and the guard forbade every change to a list with fewer racks.
- **Fix:** where the guard fails, each silent witness is still replaced by an answering lender of its own host or rack. No rack's share changes, so the earlier bug stays mended.
  A free choice among the answering lenders and the silent witnesses was not taken: it could give one rack half of the voters.
- **Test:** `a_job_that_is_cut_off_from_etcd_replaces_its_witnesses_after_a_rack_was_retired`, in the simulator.
- **Cost:** none while the job reaches etcd. The retired rack's witnesses stay in the list until it does, so it can spare fewer of the others.
