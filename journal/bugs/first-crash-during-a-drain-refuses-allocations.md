# A crash beside a drained lender made allocations fail

**Status:** mended.

- **How it showed:** of three lenders one was drained and still ran, and another crashed. The repair succeeded, but the next 10 MiB were refused.
- **Cause:** only repairs could put a copy on a draining lender. The rule: such a lender has not left, so that crash is the first, and must cause no refusal.
- **Fix:** before such a refusal the job *recalls* the lender, which then takes its copies. Two seconds after the last such allocation it drains again, as far as there is room. One that is stopping or shrinking is not recalled.
- **Test:** `a_crash_beside_a_drained_lender…`, in the store's simulator; seen to fail without the fix.
- **Cost:** a drained lender may hold copies again after a crash, as it could after a repair.
- **Found by:** a tester of the operator's tools.
- **Attempts to break it:** a tester's notes: Two jobs filled three and four lenders beside one drained and one crashed. They got the whole cluster's share, and the
  recalled lender emptied again once lenders joined. Beside a reservation a job still gets less than without the faults, probably by the find above.
