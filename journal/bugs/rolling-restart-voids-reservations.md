# A rolling restart erased every reservation

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** after five lenders had been restarted in turn nothing was held, a second job got the room, and the first was refused what it had reserved.
- **Cause:** holds were taken once, at admission.
- **Fix:** [what is missing](../../crates/cluster/src/admission/upkeep.rs) follows from the lenders' reports. The agent restores it when the members change; a waiting job does so for all others before it takes room; and a lender that joins or leaves does so for jobs without a lease.
- **Test:** the first two of `shared_reservations.rs`, and a unit test in `shares.rs`.
- **Cost:** each reserved job whose holds fall short asks all lenders for a report. An allocation without a reservation can still take a new lender's room in its first tenth of a second, or for longer if the job was suspended in the last ten.
- **Tried:** giving a newcomer only what was missing. The shares became uneven (132 to 138 MiB), and the allowance after a loss takes them to be even. Raising the survivors' shares after one loss was rejected, as that room is due to other jobs; they grow from the second loss on.
