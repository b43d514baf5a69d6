# After a loss, a job took memory that was held for another's reservation

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** its copies and the other's holds added up to more than a lender's capacity, and the reserved job was refused at 320-376 MiB of 400.
- **Cause:** moves were sent as repairs, which may take held memory; and a holder's promises counted as spent, although they give way after a loss. The rule: only a repair takes held memory.
- **Fix:** each new copy states its claim on the wire: unpromised memory, a shortfall or a repair. Only the last takes what is held.
- **Test:** `a_reservation_is_honoured…` in the store's simulator; seen to fail without the fix.
- **Cost:** a change in version 12 of the protocol. Other jobs get a little less beside a reservation that is half used.
- **Attempts to break it:** A second engineer ran two reservations with blocks of 150 MiB beside a greedy job while a lender left (5 runs), and the saved `reservation-after-loss` (6
  seeds). Both held.
