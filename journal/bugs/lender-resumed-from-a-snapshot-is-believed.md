# A lender that is resumed from a snapshot is believed

**Status:** open. Its reproducer is `tests/bugs/lender-resumed-from-a-snapshot-is-believed`.

**Found by:** a test of the store from outside, at b145d9d3.

**Promise** 15: "A lender that comes back with old memory, or with none, is never believed." Also 1, 2, 32 and 105.

**How it shows.** A lender runs in a virtual machine, of which a live snapshot is taken. The job rewrites its heap, and syncs. The machine crashes, and is resumed from the snapshot.
The job says `answers again`, `farside status` shows two copies of everything, and a further sync returns 0. After the other lender's crash the job reads 96 MiB of its *previous* values, and exits with 0.
That crash only steers the reads: the old copy is on the route, and any read may go to it. With a snapshot from after the writes, the same steps give the right answer.

**Who meets it.** Lenders in virtual machines that are reverted, or restored with their memory. Uncommon. It needs a slab whose epoch has not moved since the snapshot, and which the job has not
repaired before the machine is back: two hosts, a suspended job, or a repair that outlasts the restore. `LENDERS=3 ./run` has the suspended job, which read 24 MiB of old values although the lenders had repaired for it.

**Cause.** Only epochs tell old memory from new, and they move at faults, not at writes. The resumed lender has the same id and account number (crates/store/src/protocol/coordinator/mod.rs:273),
and its copies' epoch equals the floor. So `is_good` (crates/lender/src/ledger/mod.rs:78) holds, and the next fence takes them in. Caretakers go by the same rule (caretaker/mod.rs, rule 1).
`stale-copy-returns` covers only a lender that was paused or cut off, whose memory never goes back.

**A cure.** Each account counts the writes that it has applied, and every trailer and answer carries the count. The job keeps the highest that it has had from each lender. A lower one in a new session
means `handle_closed_account`, and that the lender must drop its copies; data connections need the same check before their first reply is used. For caretakers, put a count for each copy in `Held`.
Cheaper, and partial: a lender ends itself when the machine's generation id changes (vmgenid), or when its wall clock has jumped ahead of its monotonic one.

A test needs no virtual machine in the simulator: clone a lender's ledger, and put it back.
