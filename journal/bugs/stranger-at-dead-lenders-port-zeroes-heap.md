# A stranger at a dead lender's port got a job's sessions at the living lenders

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** it showed the job a living lender's challenge, used the job's answer there, and freed and reserved every copy anew. The
  job read 128 MiB of zeros.
- **Cause:** a caller answered any challenge, and compared ids only after its proof had left. Relays and repairs did the same, and
  reservations never compared. The rule: a proof is good only for the lender that it was meant for.
- **Fix:** `Caller` cannot be made without the id that it expects. To another id it claims the role `Misdirected`, for which a lender proves
  who it is and hangs up. So a job still learns that its lender was replaced. All callers go through `Caller`: jobs, relays, repairs,
  reservations, `status` and `/health`.
- **Test:** `a_proof_gives_a_role_only_at_the_lender_that_was_meant` in `crates/wire/src/handshake.rs`, and
  `a_stranger_at_a_dead_lenders_address_gets_nothing_from_a_living_one` in `crates/lender/tests/by_hand/strangers.rs`; both seen to fail
  without the fix.
- **Cost:** the protocol's version is now 12. No time expected; not measured.
- **Attempts to break it:** A second engineer read the handshake, and tried relaying a dead and a living lender's callers to another lender, and
  damaged and replayed handshakes, with and without TLS (`impostor`, `handshakes-damaged`); also lenders on 0.0.0.0 and behind a proxy. Found no wrong
  answer; but the relay sends no commands of its own, and 7f4d0a7 passes `impostor` too. Found that one misrouted connection makes a job give up a
  living lender for good (`addresses-mixed-up`).
