# After several lenders were restarted together, a job that had fitted waited in the queue

**Status:** mended, but for a suspended job. That is `tests/bugs/suspended-job-keeps-its-grown-shares`.

- **Found by:** a test from outside.
- **How it showed:** a job held 162 MiB on each of eight lenders. Four were rebooted together, and from then on it held 320 MiB on five and nothing on three. A second job, which had fitted before, waited until the first ended.
- **Cause:** the survivors' shares grow from the second loss on, and no hold was ever lowered. Few large shares need far more room for repair than many small ones.
- **Fix:** while any share is larger than the job's largest at its start, the agent [works out](../../crates/cluster/src/admission/upkeep.rs) what the job would be given now. If that is less, it first raises the holds that are too small.
  It lowers the others only when later reports show all the new shares held. Before each step, members and holds must have been unchanged for 2 s, all lenders must answer, and none may drain. Before it raises any, it restores the other jobs' holds, as a waiting job does.
  The new shares cover the reservation, so those who only raise holds find nothing to do.
- **Test:** `shares_that_have_grown_while_half_the_lenders_were_away_shrink_when_those_return`.
- **Cost:** nothing for a job whose shares never grow. For one whose shares stay grown, the agent asks all lenders for a report once a minute. For a few seconds a job holds both its old and its new shares. An agent that has replaced a killed one does not know the first shares, and takes them to have grown.
- **Also tried:** eight lenders with two reserved jobs, and six under a job with data, of which half were restarted. A rival then took all it could, and each job still got its reservation.
- **What is left:** only the agent lowers holds, so a suspended job keeps its grown shares until it wakes. Copies that were repaired onto the survivors are not moved back for this.

| Option | Verdict |
|---|---|
| Raise no share for lenders that are expected back | Not built. A job without a reservation could take the survivors' room in those two minutes, and the reservation would be short if the lenders never returned. Nor would it help after crashes or a longer reboot |
| Let anybody lower holds | Not built. Two parties could each lower what the other counts on |
| Raise and lower in one step | Not built. A waiting job's reports could show a newcomer before and a survivor after, and it would raise the shares again |
| **The agent divides anew, in two steps** | Built |
