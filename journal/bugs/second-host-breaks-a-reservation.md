# A second host took reserved memory away

**Status:** mended.

- **Found by:** a tester of the core.
- **How it showed:** a job had reserved 300 MiB on one host. A lender of 64 MiB joined on another, and the job was refused at 48.
- **Cause:** from two hosts on, every new slab had to span them, for which the reservation held no room.
- **Fix:** what is held on a single host may be placed there, with standbys, if it fits no other way.
- **Test:** `a_second_host_takes_nothing…` in the store's simulator; seen to fail without the fix.
- **Cost:** that data has both copies on one host, as before the other joined. `farside status` shows it.
- **Attempts to break it:** a tester's notes: The finder's case passes, and reservations on one and two hosts were granted as before. Nothing else was tried.
